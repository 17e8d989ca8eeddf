# The audit took a stranger's own feed for a relay's

**Found by** the [audit](../audit-of-0.9.0.md)'s own `ADMITTED`, in 1 case of 113.

**Showed as** a server with the old secret that seemed to have a relay's feed.

**Cause.** The check was wrong. Both relays had refused that server, as the logs of both ends show. Five seconds later it stood in for them, and read PostgreSQL's feed with its own password. The check looks only at the age of the feed.

**Fix.** Each visitor has `stand_ins: never` for that backend. That is stricter too: a welcome server that the relays refused could have passed by standing in.

**Cost.** None.

**Test.** `scripts/audit --parts episodes`.
