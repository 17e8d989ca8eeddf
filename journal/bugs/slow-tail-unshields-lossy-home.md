# At a backend with a slow tail, one server's lossy route still failed the others' lookups

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 5% of the healthy servers' pages timing out, with a quarter of one server's packets lost, at a 60 ms backend that takes 390 ms
once in 200.

**Cause.** Since [one-late-fetch-ends-herd-coalescing](one-late-fetch-ends-herd-coalescing.md), one slow fetch in the last minute stops the
early second fetch. The late one left a tenth of the deadline, which is too little for this backend.

**Fix.** An ask to a home that has been late is also looked at after 60% of the deadline. The asker fetches at the last look that leaves it twice its own
latest fetch's time. The script went to 4 failed pages of 3,040.

**Open.** A lookup still fails if the second fetch is one of the slow ones, or follows one. So does the first whose fetch is lost.

**Cost.** For 10 s after a home was late, at a backend that usually takes 25 to 100 ms, a key that takes over 300 ms is fetched by its askers too.

**Test.** `SickHomeTest.lookupsAreServedWhenAnswersAreLostAtABackendThatIsSometimesSlow`.

**Since then** this rule has been [replaced](../miss-path.md). The test stands.
