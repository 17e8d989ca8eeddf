# A handover evicted another backend far below its pin

**Found by** an independent, model-run test of the fix of [known-S15](known-S15-deploy-loses-hot-keys.md). It was never released.

**Showed as** a pinned backend losing 36 to 55% of its entries when a peer stopped cleanly.

**Cause.** If the rightful donor has nothing to evict, a write takes from any backend. For a handover that was also so when all the donor's entries were in use.

**Fix.** A handover takes only from the rightful donor, and otherwise does without the entry.

**Cost.** None.

**Test.** `TermsTest.noHandoverTakesWhatIsGuaranteedWhenAllTheRestIsInUse`.
