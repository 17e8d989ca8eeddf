# The upgrade's steps left out the right that MySQL replicas now need

**Found by** an independent, model-run test of the latest database fixes. With the rights that 0.7.0's SQL gave, a MariaDB replica served none of 200 misses.

**Cause.** A replica that [hides its filters](mysql-hides-replicas.md) is no longer read, and the changelog did not yet say so.

**Fix.** The refusal stays, since such a replica can give stale values. The upgrade's steps say to run the printed SQL again, which grants the right.

**Test.** `MysqlReplicaTest` reads its replicas with only the printed rights. `aReplicaThatHidesItsFiltersIsRefusedWithTheCure` checks the message.
