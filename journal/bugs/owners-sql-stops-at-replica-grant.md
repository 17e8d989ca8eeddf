# With replicas, the printed SQL stopped halfway for a database's owner

**Found by** an independent, model-run test of the latest database fixes. The script ended with error 1045, so a second backend got no change table. It was never released.

**Cause.** The script had begun to grant [the right to see a replica's filters](mysql-hides-replicas.md), which is outside the owner's database.

**Fix.** If its user sees no such right that can be passed on, the script prints the statement for an administrator, and goes on.

**Cost.** The primary takes the replicas' reads until that statement is run.

**Test.** `MysqlReplicaTest.anOwnerWhoMayNotGrantThatRightIsToldSoAndItsScriptGoesOn`.
