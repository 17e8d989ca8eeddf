# A user without INFO lost its connections when Redis was full

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** 60 of 231 lookups failing at `maxclients`, and most of them failing with Redis 100 ms away.

**Cause.** Such a user's links were closed for their age before any successor was open.

**Fix.** They are replaced in the background, one for one, each once its successor is open.

**Cost.** One connection more than the limit, for a moment. With a distant Redis the links are replaced more slowly, so a move is followed later.

**Test.** `FailoverTest.aUserThatMayNotAskKeepsItsConnectionWhileRedisIsFull`, in the Redis connector. It fails when such links are closed for their age.

**Since then** such a user's lookups fail after 1.5 s of refused logins, [which could hide a failover](refused-logins-hide-failover.md). The Redis test is now expected to fail.

**No fix is possible** for that user. A full Redis refuses a connection before it gives it an id, and says nothing of itself. Only `INFO` shows an open connection that its own Redis did the refusing. So a full primary and a full successor look the same, and serving from the first would give stale values after the second.
