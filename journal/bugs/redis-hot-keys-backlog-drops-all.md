# A very large Redis backlog of the same keys drops every entry

**Found by** an independent, model-run test of the fixes.

**Showed as** 1,000 of 1,000 unchanged keys fetched again, after 20,000 others were written 5 million times while the only relay was paused. Redis's buffer for subscribers had been raised to 512 MB. At its default of 32 MB, Redis closes the connection first.

**Cause.** The fix of [redis-bulk-load-drops-all](redis-bulk-load-drops-all.md) forgets which keys it has seen each time that it packs 8,192. So a larger set of hot keys takes room for each write, where it used to for each key.

**Open.** It costs only hits, and the fix stays, since the bug that it mends showed at Redis's defaults. Packing only once room is refused would keep both, but two rounds share that room, so the earlier would have to be packed for the later. That was not tried.

**Test.** `FeedGuardsTest.aFewKeysThatWereWrittenAgainAndAgainAreAllNamed`, expected to fail.
