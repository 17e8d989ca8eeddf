# A failed shard's keys were "not found", though every reply said that it was down

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 100 of 100 keys "not found" beside `"shards_down": 1`.

**Cause.** One full reply from the healthy shard taught that the member varies, for good.

**Fix.** `MemberHistory` keeps a change that could be an alarm odd, until it has come and gone like noise or has lasted ten minutes. Requiring `success` or `absent` of every batch would be simpler and stricter, but would refuse the commonest set-up.

The first version took any flag, word or falling count for an alarm. An independent, model-run test then failed every absent key of healthy services: after a deploy added `"currency": "EUR"`, and after a cold first reply with `"took": 40`. So the member's name or text must also speak of trouble. A mark in other words is learned at once, as it was.

A fault of over ten minutes, or one that flaps, still teaches its mark. A shard that is lost with no mark sends the same bytes as keys that do not exist. Each such answer ends within 2 s of the fault.

**Cost.** If a deploy adds a constant member whose name speaks of trouble, such as `warnings`, absent keys fail for ten minutes, unless the source declares `success` or `absent: omitted`.

**Test.** `AbsentKeysTest.fullRepliesFromAHealthyShardDoNotMakeItsAlarmUsual` and `MemberHistoryTest`. `AbsentKeysTest.aShardThatIsLostInSilenceMakesNoKeyNotFound` is expected to fail.
