# After a failover, an old primary that still ran was read

**Found by** a review, and shown by an independent, model-run test of the PostgreSQL connector.

**Showed as** 200 of 200 keys staying stale for all 20 s watched, although new connections reached the new primary.

**Cause.** A connection that stays open cannot tell that a proxy or an address has moved.

**Fix.** A relay logs in anew four times a second. When that reaches another primary, it resets its readers and moves, and a server's
connection that is then on another server than the feed's epoch is replaced before it fetches. Each server also looks for itself, once a
second.

**Open.** With no relay following, a fetch can read the old primary for about a second after the move, and its value then lasts under 2 s
more. A fetch cannot yet tell the cache that its value may be older than the fetch. A relay that dies between the move and its next look has
likewise vouched for up to 0.4 s too much. Looks that fail show nothing, and change nothing.

**Tried and failed.** Vouching only up to the last look, which [cost hits under a long deadline](long-deadline-loses-feed-hits.md).

**Cost.** Those logins, for each URL and user.

**Test.** `FailoverTest`. The open part is `theVeryNextFetchWithNoFeedReadsTheNewPrimary`, which is expected to fail.
