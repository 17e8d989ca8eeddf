# The first write in a second GTID domain left a replica stale

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** Fifty of 50 keys were stale for 11 to 19 s.

**Cause.** A replica shows a new domain only once its first transaction has committed there, and heartbeats overtook it.

**Fix.** Each heartbeat says whether the primary has several domains. A parallel replica is then not read.

**Test.** `MysqlReplicaTest.aParallelReplicaShowsNoHeartbeatOnceThePrimaryHasASecondDomain`.

**Cost and limits.** None.
