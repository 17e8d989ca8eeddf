# A Debezium feed missed a schema leaving its publication

**Found by** an independent, model-run test of the Kafka feeds. 93 of 93 reads were stale.

**Cause.** The history left out publications' schemas.

**Fix.** It has them, by way of `pg_depend`, which version 14 has too.

**Cost.** None.

**Test.** `ProbeTableTest.aSchemaThatLeavesThePublicationAndComesBackStartsAnotherHistory`.
