# After a failover, an old primary that still ran was read

**Found by** a review, and shown by an independent, model-run test of the PostgreSQL connector.

**Showed as** 200 of 200 keys staying stale for all 20 s watched, although new connections reached the new primary.

**Cause.** A connection that stays open cannot tell that a proxy or an address has moved.

**Fix.** A relay logs in anew in each round, and each server once a second, to see which server a new connection reaches. A round vouches
only up to the start of the last such look, [however slow](slow-login-loses-feed-hits.md). So a relay that dies, or resumes from a
pause, has vouched for nothing since the move. On a server, a fetch waits for a look if the last is over 1.5 s old. A hit that rests on its
own fetch is a miss then too, and so is one that was fetched up to 1.5 s after a move was seen, since a peer may not have seen it yet.

**Open.** While the address leads to the old primary, that sends the same bytes as a primary that nobody writes to. Two more cases were [closed later](../failover-logins.md):
logins that fail, and a fresh read just after the move. Hits in that second are within the bound, unless their page then takes over 500 ms.

**Tried and failed.** A login before each fetch, which closes the last case. With TLS and a password, 100 fresh reads a second made one
server log in 57 times a second, and their median went from 4 to 78 ms (one run, all on two cores). A fleet would swamp its database.
Dating rounds back without waiting for the look, which [cost hits under a long
deadline](long-deadline-loses-feed-hits.md). Dating each value back to the last look was weighed and not built. An entry's evidence also
orders its fetches, so an older value could have replaced a newer, and entries with no feed would have lasted a third less.

**Cost.** Those logins, for each URL and user. A round takes a login longer. For 1.5 s after a failover or restart, only entries that a feed
renews are hits.

**Test.** `FailoverTest` and `LookoutTest`. `anOldPrimaryIsNotReadWhileOurAddressStillLeadsToIt` is expected to fail.
