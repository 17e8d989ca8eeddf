# A Debezium feed made PostgreSQL abort a migration of partitions

**Found by** an independent, model-run test of the Kafka feeds. The migration deadlocked in 3 of 3 tries.

**Cause.** `pg_partition_tree` locks each partition in turn.

**Fix.** The feed reads only catalog tables, and locks none of the user's.

**Cost.** None.

**Test.** `ProbeTableTest.aProbeWaitsForNoLockOnTheUsersTables`.
