# MySQL hides a replica, and its filters, from an ordinary user

**Found by** a model-run review of the limits that the manual excuses. A writable replica passes for a primary, however far it lags. A replica that leaves a table out still shows fresh heartbeats.

**Fix.** In part. With `REPLICATION CLIENT`, the first was already refused, and now the second is too. A filter that leaves out only the server's own tables is allowed. The manual's first example grants that right.

**What is left.** On MySQL 8.4, every status and variable that a user with no grant can see was compared between a plain server and the same server restarted as a replica. Nothing says that it replicates, and none of the replication tables is shown.
`gtid_executed` names another server, but so does a promoted primary's. Refusing every user that lacks the right would fail all lookups of most set-ups, which read a true primary.

A filter that is added later is seen only by new connections.

**Test.** `MysqlReplicaTest.aFilterOfMysqlsIsRefusedUnlessItLeavesOutOnlyTheServersOwnTables`. The two tests whose names end in `LacksReplicationClient` are expected to fail.
