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
| Connections that each end themselves after a second, by `BLPOP` and a queued `QUIT`, and overlap | This is a lease too. It needs a blocking command that the feed's user has no right to today. Every pause of over a second would drop the entries, where now a pause costs nothing until the buffer is full. |
| A large socket buffer, which the kernel fills for a paused process | It only moves the limit by a few megabytes. Linux caps what a process may ask for at about 200 KB by default. |
| Polling, with no subscription | Redis keeps no log that a client can read from a position. `WATCH` says only that some key of a set has changed, and Redis holds each watched key's name in the same memory. |

**No feed can bring the bytes to nothing.** Take a full Redis, and one command that overwrites many keys with values of the same size. With no cache, Redis needs no more memory afterwards, and evicts nothing. A feed must later tell that history from the history in which other keys were written, so Redis must hold something for it:

- the names of the keys that changed, or
- the names of the keys that the cache holds, all the time, or
- one bit that says that the names were lost.

The first two count toward `maxmemory`. The third is just what `client-output-buffer-limit` gives, and only the operator can set where it trips. No reader can act sooner, paused or not, since Redis builds a command's invalidations before it runs any other client's command. A lease bounds how long the buffer fills, and the tests' writes fill it within any lease that a loaded machine could keep.

So Redis needs room for these buffers, whose limit is the operator's setting. It stays a known issue.

**Cost.** A small or nearly full Redis with `noeviction` has no lasting hits.

**Test.** `FeedGuardsTest.aPausedFeedFailsNoWriteOfARedisThatIsNearlyFull` failed without the fix.
