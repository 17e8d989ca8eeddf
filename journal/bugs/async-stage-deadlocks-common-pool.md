# A fan-out that joined async stages deadlocked the common pool

**Found by** an independent, model-run test of the fixes to the Java API. It was never released.

**Showed as** 607 of 1,000 tasks never ending, nor any later one. Each joined a `thenApplyAsync` of a lookup.

**Cause.** A pool with no spare thread left refuses a wait, which is its guard against deadlock. The fix of [get-runs-other-tasks](get-runs-other-tasks.md) waited on regardless, also for stages that were queued in that pool.

**Fix.** Only a wait that needs no pool goes on, such as that for a lookup, which its deadline ends. A stage's waiter is refused, as the JDK's would be, unless [the stage is a plain one](java25-stage-join-refused.md). It still runs no other task, since that is what made values stale.

**Cost.** Past the pool's 256 spare threads, joining such a stage throws `RejectedExecutionException`, as with any future.

**Test.** `CommonPoolTest.thoseThatWaitForStagesOnThePoolItselfAllEnd`.
