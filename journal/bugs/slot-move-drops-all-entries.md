# Moving one slot of a Redis Cluster drops every entry

Found by a model-run review of the tests that 0.7.0 had eased. The test passed when it was written.

**Cause.** Any change of the layout resets the feed. The design that passed [gave three kinds of wrong answer](../redis-cluster.md#resharding), since Redis names no key that a move leaves behind.

**Open.** It costs hits, and gives no wrong answer. The feed cannot list a slot's keys that are already gone, so the fix is a change that names a whole slot. Servers would have to check each hit against it, and those of 0.7.0 would take it for a plain key and serve stale values. That was not tried.

Such a change would not be enough. A survey shows where each slot is now. Between two surveys a slot can go to another shard and come back with no keys, beside a move that the survey does show. Redis counts `CLUSTER SETSLOT` calls and raises epochs, but names the slots of neither. So the feed would also have to match those counts to the moves that it saw, and every relay would have to reach the same verdict at the same position, from surveys that each makes by itself.

The cache could instead check its entries after a move, but a check of a Redis value is the fetch that the reset already causes.

**Test.** `RedisClusterTest.movingASlotBetweenShardsKeepsOtherEntries` is expected to fail. Its workload and assertion are as they were first written.
