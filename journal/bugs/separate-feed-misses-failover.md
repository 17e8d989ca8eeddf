# A Kafka feed renewed values from an old primary

The audit failed PostgreSQL over under `proof: service`, and left the old primary running. Servers took up to a second to leave it, and the feed renewed what they fetched in that second: 204 stale reads, until a spot check.
A restore gave 5,747, since no record names the writes that it undoes.

A database's source already knows when it has reached another run of the server. It now tells the engine, which renews nothing that was fetched until 1.5 s later, whatever the feed.

That left two cases, and tests against real servers showed both to be stale.

- **A new primary that refuses logins** is never reached, so no move was seen. Now the source also says when its check is overdue, and the engine takes the feed's evidence back to the last check.
  The entries stay, and are renewed again if a login finds the same primary. Asking on every hit would cost each hit a reading of the clock. Always dating the evidence by the last check would make it up to 1.2 s old, and cost long deadlines their hits.
- **Redis Cluster** passed on neither its shards' restarts nor its failovers. Now it does. A slot that moves drops nothing, unless it was its node's last.

**Cost.** With a database's own feed, entries that are fetched in the 1.5 s after a restart is seen are fetched once more.
Under a separate feed, a server that cannot reach the database, or one shard of a cluster, has no hits after 1.5 s. It used to keep them.
The fix does not help a service in front of the database, a Redis user without `+info`, or a server that stops with its cache before its next check. [A later fix](kafka-feed-misses-database-restore.md) has the feed watch the database.
