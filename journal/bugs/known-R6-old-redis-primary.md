# An old Redis primary was read after its name had moved

**Found by** a model-run review of the manual's known limits.

**Showed as** old values 2.4 s after a write to the new primary, and after 25 s from a quiet backend.

**Cause.** The name was looked up every 2 s through a cache of 5 s, only after a fetch had used its connection, and a connection was kept for 5 s regardless. A proxy that moved was never noticed.

**Fix.** The name is looked at four times a second through a cache of 1 s, in quiet spells too. A connection that is left behind goes at once, an HTTP one too. A new connection keeps asking which process it reaches. As [for PostgreSQL](known-R6-old-primary.md), the feed vouches only up to the last of those looks, and what was fetched around a move is no hit. A user without `+info` cannot ask, so its connections are replaced twice a second and its values last a second.

**Open.** Until a move shows here, the old primary is read. One that was replaced sends the same bytes as one that was not and gets no writes, so only its operator can end that, by stopping or demoting it. A feed whose [looks are slow](slow-login-loses-feed-hits.md) can also vouch for it a little after the move.

**Tried and failed.** A look in every other round. Under a deadline of 1.5 s, 100 unchanged keys were then fetched 3,000 times in 30 s. And taking any refusal of `INFO` for another process, which dropped every entry at each long script (`RunIdTest`).

**Cost.** For each URL and login, ten connections a second from a process that follows the feed, and one from any other. There is also a DNS query a second for each name.

**Test.** `NameWatchTest`, and Redis's `FailoverTest`, where `anOldPrimaryIsNotReadWhileOurAddressStillLeadsToIt` is expected to fail.
