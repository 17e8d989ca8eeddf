# MySQL hides a replica, and its filters, from an ordinary user

**Found by** a model-run review of the limits that the manual excuses. A writable replica passes for a primary, however far it lags. A replica that leaves a table out still shows fresh heartbeats.

**Fix for filters.** A listed replica that will not show its status is not read, and the log names the right to grant. Its misses go to the primary, so no lookup fails. The printed SQL grants the right. A filter that leaves out only the server's own tables is allowed.

**Fix for a writable replica.** In part. With `REPLICATION CLIENT` it was always refused. These were tried for a user with no such grant, on MySQL 8.4.

| sign | result |
| --- | --- |
| Every status and variable, compared between a plain server and the same server restarted as a replica | Nothing says that it replicates, and none of the replication tables is shown. |
| `gtid_executed` | It names another server, but so does a promoted primary's. |
| `MASTER_POS_WAIT` for the start of a log | It gives 0 at once while the applier runs, and null on a primary or after `STOP REPLICA`. This is now used. |

**What is left.** That function also gives null unless it is told the name of the upstream's log, so the check tries the server's own name, `binlog` and `mysql-bin`. It gives null if only the receiver runs. With a named channel it gives error 3079, whether that channel runs or not.
Refusing every user that lacks the right would fail all lookups of most set-ups, which read a true primary. Keeping that user's entries for under 2 s would cure nothing, since each fetch from a lagging replica is stale already.

**Cost.** Users of 0.7.0 with `replicas` must run the SQL again, or their primary takes the replicas' reads. One of two MySQL primaries that replicate from each other is now usually refused without the right too.

**Tests.** In `MysqlReplicaTest`: `aReplicaThatHidesItsFiltersIsRefusedWithTheCure` and `aWritableReplicaIsNoPrimaryThoughTheUserLacksReplicationClient`. `aWritableReplicaWithANamedChannelIsNoPrimaryThoughTheUserLacksReplicationClient` is expected to fail.
