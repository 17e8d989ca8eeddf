# A Debezium feed accepted a table with an unlogged partition

**Found by** an independent, model-run test of the Kafka feeds. 96 of 96 reads were stale.

**Cause.** The check looked only at the root.

**Fix.** It refuses unlogged and foreign partitions.

**Cost.** None.

**Test.** `ProbeTableTest.aTableWhoseEventsMayMissAKeyIsRefusedWithTheFix`.
