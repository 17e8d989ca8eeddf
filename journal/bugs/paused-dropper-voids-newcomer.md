# A dropper that was paused while a new server joined voided its fill

**Found by** an independent, model-run test of the fix of [unmet-peer-gets-no-deputies](unmet-peer-gets-no-deputies.md), which caused it. It was never released.

**Showed as** 4,101 of 12,000 unchanged keys being fetched again. No value was wrong.

**Cause.** In a full log each new drop pushes an old one out. If that happened after a server was named and before it answered, it was told that it had missed drops, however old they were.

**Fix.** A loss counts as from before the two met if the lost drops were made before then.

**Cost.** None beyond that of [the rule for such losses](restarted-dropper-excuses-absent-server.md).

**Test.** `DropNewsTest.aNewServerKeepsItsFillThoughOldDropsLeaveTheLogMeanwhile`.
