# A Kafka feed renewed values from an old primary

The audit failed PostgreSQL over under `proof: service`, and left the old primary running. Servers took up to a second to leave it, and the feed renewed what they fetched in that second: 204 stale reads, until a spot check.
A restore gave 5,747, since no record names the writes that it undoes.

A database's source already knows when it has reached another run of the server. It now tells the engine, which renews nothing that was fetched until 1.5 s later, whatever the feed.
Asking the source on every hit would also cover a new primary that refuses logins. But that costs each hit a reading of the clock, and turns every late login into a burst of misses.

**Cost.** With a database's own feed, entries that are fetched in the 1.5 s after a restart is seen are fetched once more.
It does not help a service in front of the database, Redis Cluster, or a server that is away throughout. Those need a record that names `{}*`.
