# A stuck pool refuses the join of a lookup that has a callback

**Found by** an independent, model-run test of the fixes to the Java API.

**Showed as** 14 to 38 of 100 joins throwing `RejectedExecutionException`, while 265 tasks of the common pool each waited for a stage that took 11 s.

**Cause.** A lookup that has a callback is completed by a callback thread. The wait for that is refused, like a stage's, for 5 s after [a pool is found stuck](full-pool-stalls-for-minutes.md).

**Open.** No fix was tried. Undoing that one would stall such a pool for minutes.

**Test.** `StuckPoolTest.aLookupWithACallbackIsStillServed` is expected to fail.
