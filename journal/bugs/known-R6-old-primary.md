# After a failover, an old primary that still ran was read

**Found by** a review, and shown by an independent, model-run test of the PostgreSQL connector.

**Showed as** 200 of 200 keys staying stale for all 20 s watched, although new connections reached the new primary.

**Cause.** A connection that stays open cannot tell that a proxy or an address has moved.

**Fix.** A relay logs in anew about three times a second, and vouches only up to the start of the last login that reached its own server.
When one reaches another primary the feed moves, and a server's connection that is then on another server than the feed's epoch is replaced
before it fetches. Looks that fail or hang show nothing, so they hold evidence back by 0.6 s at most.

**Open.** With no feed, a fetch can read the old primary for up to a second after the move, and its value then lasts under 2 s more. A fetch
cannot yet tell the cache that its value may be older than the fetch.

**Cost.** Those logins, for each URL and user. The feed's evidence is up to 0.4 s older, which shortens the silence that entries outlast.
Servers that fetch with no feed log in once a second.

**Test.** `FailoverTest.aFeedLeavesAnOldPrimaryThatStillRunsAndNothingIsStalePastTheBound` and `fetchesWithNoFeedLeaveItToo`. The open part
is `theVeryNextFetchWithNoFeedReadsTheNewPrimary`, which is expected to fail.
