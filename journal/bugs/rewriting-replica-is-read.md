# A replica that rewrote another database's changes into the source's was read

**Found by** an independent, model-run test of the fixes to the database sources. Under `REPLICATE_REWRITE_DB`, a replica holds rows that its primary's table never had, and still shows fresh heartbeats.

**Cause.** The check for filters read six columns of MySQL's status by their places, and six of MariaDB's variables. A search for the same mistake found four more filters that passed:

- MariaDB's `replicate_rewrite_db`;
- MariaDB's `IGNORE_DOMAIN_IDS`;
- any filter on a named MariaDB connection, since the variables show only the unnamed one;
- a filter that was added to a MySQL replica while connections were open. A write then stayed unseen.

**Fix.** `Replication` reads the filters of every channel, by their columns' names, on both servers. Each process does that again once a second, on the connection that watches the replica's lag.

**Cost.** A MariaDB user needs `SLAVE MONITOR` for its replicas to be read, which the printed SQL grants. A replica that rewrites any name is not read, even if that is harmless.

**Limits.** MySQL's filters are not checked with each fetch, which would add a statement to every one. A value that is fetched in a new filter's first second can be wrong. Before 10.11, MariaDB does not show its rewrites. That has no test, since no older server was at hand.

**Tests.** In `MysqlReplicaTest`: `aFilterOfMysqlsIsRefusedUnlessItLeavesOutOnlyTheServersOwnTables`, `aFilterOfMariaDbsIsRefused` and `aReplicaThatIsInUseIsLeftOnceItGetsAFilter`. `anOpenConnectionShowsNoHeartbeatThatFollowsAFilteredWrite` is expected to fail. It runs a fetch's query for the heartbeat itself, so that it does not race the next check.
