# A deploy that added `"status": "ok"` failed absent keys for ten minutes

**Found by** a model-run test of batch services, before the release. It came with [the fix for lost shards](failed-shard-gives-not-found.md).

**Showed.** 576 of 874 pages failed at a healthy service, where 0.9.0 failed none. So did 620 of 872 when Elasticsearch's count of shards went from 5 to 3.

**Cause.** Any new member whose name speaks of health was taken for an alarm.

**Fix.** A member that can only say that all is well is never odd, and a later change to another word is still an alarm.

The first fix made it the one usual content at once. A second model-run test then rolled back a release that had added `"success": true`, and 424 of 639 pages failed. So its absence stays usual too for ten minutes. A third test showed that a `false` then passed for that absence, so that a failed shard's keys were "not found" in 150 of 220 pages. Such a `false` is now a content of its own: `AbsentKeysTest.aFlagThatADeployHasJustAddedIsAnAlarmOnceItIsFalse`.

**Open.** A lower count of shards, a new warning, or another word under such a name still fails absent keys for ten minutes. Each reads just like a fault. Declaring `success`, or `absent: omitted`, avoids it.

**Tests.** In `MemberHistoryTest`: `goodNewsIsUsualAtOnceAndItsEndIsStillAnAlarm`. `aCountOfShardsThatADeployLowersIsSoonUsual` is expected to fail.
