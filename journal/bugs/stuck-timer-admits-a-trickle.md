# An embedded cache whose timer was stuck let a trickle of misses wait

**Found by** a model-run review of the tests. `SheddingTest.aCacheThatHasFallenBehindFailsNewMissesAtOnce` had been eased from 4 late misses to 600.

**Cause.** The gate forgets a page after 200 ms, taking it to be waiting for a slow backend. It did so even when the loop had not run at all.

**Fix.** Only a probe that runs on the loop ages the waiting pages. The test now runs with both 4 and 600.

**Cost.** After a stall, old pages count until the loop's next turn.
