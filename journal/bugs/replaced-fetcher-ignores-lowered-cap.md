# A replaced backend's queue ignored a lowered max_fetches

**Found by** the seeded fault test, once later refreshes had changed what its seeds do.

**Showed as** a fetch that started with 57 in flight, under a cap of 2.

**Cause.** A backend's source was replaced, and its cap was lowered within one deadline. The old fetcher still had misses queued, and sent them under its old cap.

**Fix.** A replaced fetcher starts nothing while it or its successor is over the present cap.

**Cost.** Those queued lookups may fail. For that one deadline the old source and the new one still have a cap each, so that a replacement alone fails no lookup.

**Test.** `DeadlineTest.noMissOutlivesItsDeadline`, seed 3. It was the only one of 150 seeds to fail.
