# A stuck pool refuses the join of a lookup that has a callback

**Found by** an independent, model-run test of the fixes to the Java API.

**Showed as** 14 to 38 of 100 joins throwing `RejectedExecutionException`, while 265 tasks of the common pool each waited for a stage that took 11 s.

**Cause.** A lookup that has a callback is completed by a callback thread. The wait for that is refused, like a stage's, for 5 s after [a pool is found stuck](full-pool-stalls-for-minutes.md).

**Fix.** Waits for lookups and waits for stages each have a `Patience` of their own. A lookup is refused only if lookups have been stuck, as when a codec waits for the pool.

**Cost.** A pool that is stuck in both ways stalls for 5 s twice.

**Test.** `StuckPoolTest.aLookupWithACallbackIsStillServed`.
