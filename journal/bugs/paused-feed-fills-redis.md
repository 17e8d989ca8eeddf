# A paused feed pushed Redis past its `maxmemory`

**Found by** an independent, model-run test of the clients and connectors, as a lead. With 8 MB to spare and the server paused, 6 of 8 bulk rewrites failed under `noeviction`. Under `allkeys-lru`, Redis evicted 242,068 keys and 4 failed. With no pause it evicted none.

**Cause.** Redis buffers invalidations for a subscriber, up to 32 MB by default, and counts them as used memory.

**Fix.** `Headroom` stops the feed while a Redis with `noeviction` has under 64 MB to spare.

A second model-run test still failed writes: with four backends on one Redis, and under `volatile-lru` with no key that expires. So the feed now wants 32 MB for each tracking client, and counts a volatile policy as evicting only if most keys expire. An app's own tracking clients counted too, which [stopped feeds needlessly](others-tracking-stops-redis-feed.md). `FeedGuardsTest.eachFeedNeedsRoomForItsOwnBuffer` failed without that.

**Open.** A Redis that evicts is always full, so the same rule would take away its feed for good. No client can lower its own buffer's limit, and a paused one cannot hang up. `FeedGuardsTest.aPausedFeedMakesRedisEvictNothing` is expected to fail. So is `FeedGuardsTest.aPausedFeedFailsNoWriteOfARedisThatFillsUpMeanwhile`, where the room runs out after the feed has checked it.

A paused process can neither learn that Redis is filling nor act on it, so only something that it set up beforehand could help. Redis offers nothing that bounds bytes:

| thought through, and not built | why not |
| --- | --- |
| A lease: queue a blocking command, and `CLIENT TRACKING OFF` behind it | It bounds time and not bytes. Each renewal would also drop the invalidations of that turn of Redis's loop. |
| Another relay kills the paused reader's connection | It needs `CLIENT KILL`, which can end any client, and a fleet with one reader has no other. |
| Tracking only the keys that were read | Redis's table of those keys counts toward `maxmemory` all the time. |
| Reading as a replica, whose buffer is not counted | Each connection starts with a fork and a full copy, and hosted services refuse it. |

No lease could bring the bytes to nothing. Redis builds a command's invalidations before any reader can take them, so one large write fills the buffer of a reader that is not paused at all.

So Redis needs room for these buffers, whose limit is the operator's setting. It stays a known issue, since a lease could shrink them.

**Cost.** A small or nearly full Redis with `noeviction` has no lasting hits.

**Test.** `FeedGuardsTest.aPausedFeedFailsNoWriteOfARedisThatIsNearlyFull` failed without the fix.
