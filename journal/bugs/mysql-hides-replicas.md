# MySQL hides a replica, and its filters, from an ordinary user

**Found by** a model-run review of the limits that the manual excuses. A writable replica passes for a primary, however far it lags. A replica that leaves a table out still shows fresh heartbeats.

**Fix for filters.** A listed replica that will not show its status is not read, and the log names the right to grant. Its misses go to the primary, so no lookup fails. The printed SQL grants the right. A filter that leaves out only the server's own tables is allowed.

**Open for a writable replica.** With `REPLICATION CLIENT` it is refused. These were tried for a user with no such grant, on MySQL 8.4.

| sign | result |
| --- | --- |
| Every status and variable, compared between a plain server and the same server restarted as a replica | Nothing says that it replicates, and none of the replication tables is shown. |
| `gtid_executed` | It names another server, but so does a promoted primary's. |
| `MASTER_POS_WAIT` for the start of a log | It gives 0 at once while the applier runs, and null on a primary or after `STOP REPLICA`. It was built, and [undone](active-primary-of-pair-is-refused.md), since a true primary can have an idle applier. It also needs the name of the upstream's log, and fails if there is a named channel. |

Refusing every user that lacks the right would fail all lookups of most set-ups, which read a true primary. Keeping that user's entries for under 2 s would cure nothing, since each fetch from a lagging replica is stale already.

**Cost.** Users of 0.7.0 with `replicas` must run the SQL again, or their primary takes the replicas' reads.

**Tests.** `MysqlReplicaTest.aReplicaThatHidesItsFiltersIsRefusedWithTheCure`. `aWritableReplicaIsNoPrimaryThoughTheUserLacksReplicationClient` is expected to fail.
