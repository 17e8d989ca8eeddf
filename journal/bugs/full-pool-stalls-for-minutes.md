# Stages that waited for a full pool stalled it for minutes

**Found by** an independent, model-run test of the fixes to the Java API. It was never released.

**Showed as** 953 of 1,000 tasks still waiting after four minutes. Each joined a `thenApply` whose own code waited for the common pool.

**Cause.** Such a waiter is [refused only after 5 s](java25-stage-join-refused.md). The pool's last thread then took the next task, and waited again.

**Fix.** For 5 s after a wait has run out, that pool's other waiters for stages are refused at once.

**Open.** [Waits with short limits](timed-get-stalls-full-pool.md) still take turns. The fix also [refused a lookup that had a callback](stuck-pool-refuses-plain-lookups.md), which is mended.

**Cost.** Such a pool stalls for 5 s, where the JDK would refuse at once.

**Test.** `CommonPoolTest.stagesThatWaitForTheFullPoolDoNotEachWaitTheirTurnToBeRefused`.
