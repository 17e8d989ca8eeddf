# A wait for a stage of a hit ran the app's other tasks

**Found by** an independent, model-run test of the fixes to the Java API.

**Showed as** 10 of 10 waits for `hit.thenCompose(miss)` taking 3 s, and giving a value that had been replaced 2.9 s before.

**Cause.** That of [get-runs-other-tasks](get-runs-other-tasks.md), whose fix left a hit as a plain future.

**Fix.** A hit, and a page that is ready at once, are now futures of the cache's too. One that has failed at once is still plain, as is any that the app makes.

**Cost.** Joining a hit reads the clock.

**Test.** `CommonPoolTest.aWaitForAMissThatFollowsAHitRunsNoOtherTask`.
