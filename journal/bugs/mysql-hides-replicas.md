# MySQL hides a replica, and its filters, from an ordinary user

**Found by** a model-run review of the limits that the manual excuses. A writable replica passes for a primary, however far it lags. A replica that leaves a table out still shows fresh heartbeats.

**Fix for filters.** A listed replica that will not show its status is not read, and the log names the right to grant. Its misses go to the primary, so no lookup fails. The printed SQL grants the right. A filter that leaves out only the server's own tables is allowed.

**A writable replica.** With `REPLICATION CLIENT` it is refused. These were tried for a user with no such grant, on MySQL 8.4.

| sign | result |
| --- | --- |
| Every status and variable, compared between a plain server and the same server restarted as a replica | Nothing says that it replicates, and none of the replication tables is shown. |
| `gtid_executed` | It names another server, but so does a promoted primary's. |
| `MASTER_POS_WAIT` for the start of a log | It gives 0 at once while the applier runs, and null on a primary or after `STOP REPLICA`. It was built, and [undone](active-primary-of-pair-is-refused.md), since a true primary can have an idle applier. It also needs the name of the upstream's log, and fails if there is a named channel. |

Keeping that user's entries for under 2 s would cure nothing, since each fetch from a lagging replica is stale already. Asking for the right only when `gtid_executed` names another server would first refuse a set-up just after its first failover.

So a user that lacks the right is refused from the start, and the error names both cures: the grant, or `assumePrimary=true` in the URL. That declaration also admits [a primary that follows its own standby](active-primary-of-pair-is-refused.md), which could not be read on MariaDB, or with the right that the binary log's feed needs.

**In Java and Spring.** A `MysqlChangeTable` that is made in Java once skipped the proof, for Spring's sake. It now asks for the same right. Spring could have declared its URL the primary's, since the app writes through that URL, but a writable replica takes those writes too. So an app whose user lacks the right starts, keeps each value for under 2 s, and logs both cures.

**Cost.** Users of 0.7.0 with `replicas` must run the SQL again, or their primary takes the replicas' reads. Users of 0.8.0 on MySQL who skipped the manual's grant must give it before they upgrade.

**Tests.** In `MysqlReplicaTest`: `aReplicaThatHidesItsFiltersIsRefusedWithTheCure`, `aWritableReplicaIsNoPrimaryThoughTheUserLacksReplicationClient` and `aUrlThatAssumesThePrimaryNeedsNoRightButIsStillRefusedByAReadOnlyServer`. `aChangeTableThatIsMadeInJavaTakesNoSuchReplicaForAPrimary` covers Java.
