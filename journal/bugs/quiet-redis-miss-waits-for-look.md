# A miss on a quiet backend waited for a connection that it did not use

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** 10 of 10 lookups timing out, with Redis 30 ms away and a deadline of 120 ms. No release had it.

**Cause.** The [look for a new primary](known-R6-old-redis-primary.md) ran only when a fetch asked, so after a quiet spell the fetch waited up to 100 ms for it.

**Fix.** The looks go on while a connection is idle, and no fetch waits. That holds for names and for PostgreSQL too.

**Cost.** A quiet source still opens a connection a second.

**Test.** `NameWatchTest.aQuietSourceKeepsLookingSoItsNextFetchFollowsAMove`.
