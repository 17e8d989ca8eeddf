# A smaller server was held to the mean server's need

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** a third of a 16 MB server's pages missing the goal for good, beside one of 128 MB.

**Cause.** The most that a backend may hold was the mean server's useful bytes, as a part of the mean capacity. Each store applies that part
to its own capacity.

**Fix.** The cap is scaled up by how much more of its cache the neediest server's sampled keys would take, beyond what its slack covers.

**Cost.** On the other servers that backend may hold more than is of use. Guarantees are still the mean server's.

**Test.** `TailBlameTest.letsASlowBackendHoldWhatItNeedsOnTheSmallestServer` and
`ReportMergerTest.seesHowMuchMoreOfItsCacheTheSmallestServerNeeds`.
