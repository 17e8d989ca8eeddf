# A count of the feeds could put a change in too early a round

**Found by** a model's reading of `Tracking`. It was not seen to happen.

**Cause.** An invalidation that comes after Redis's count of commands was read must go in that round and in the next. At a Redis that is short of room, the feed asked `PUBSUB NUMSUB` before it had begun to keep both. A write during that round trip was then only in the round that ends before it. A server that came from another relay, at a position between the two, would have missed it.

**Fix.** The room is checked after the next round has begun.

**Test.** `FeedGuardsTest.aWriteWhileTheFeedsAreCountedIsInTheNextRoundToo`.
