# Joining a plain stage of a lookup was refused in a large fan-out

**Found by** an independent, model-run test of the fixes to the Java API. It was never released.

**Showed as** 142 to 284 of 1,200 lookups throwing `RejectedExecutionException`, when 400 tasks of the common pool each joined a `thenApply` of a miss. Java 17 had done so since
[waiters stopped running other tasks](get-runs-other-tasks.md), and [Java 25 then did too](java25-get-runs-other-tasks.md).

**Cause.** Every stage was taken to [need the pool](async-stage-deadlocks-common-pool.md), so its waiter was refused once that had no spare thread.

**Fix.** A stage that runs on whichever thread completes the lookup needs no pool, and its waiter goes on. The stage's own code may still wait for the full pool, so the waiter is refused after 5 s.

**Open.** A composed or combined stage may wait for any future, and an async one for any executor, so their waiters are still refused. In a pool that lets its threads run out and never refuses,
waiting for an async stage on that same pool can hang.

**Tried and failed.** Only on paper: letting every waiter go on for a few seconds. A fan-out of async stages would then take minutes to be refused.

**Cost.** A volatile write for each such stage.

**Test.** `CommonPoolTest.moreMayWaitForStagesThatNeedNoPool`. `moreTasksMayWaitForComposedStages` is expected to fail.
