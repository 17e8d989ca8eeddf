# A Debezium feed was satisfied by a publication that the connector does not use

**Found by** an independent, model-run test of the Kafka feeds. 92 of 94 reads were stale after a table was rebuilt.

**Cause.** Any one publication passed the check.

**Fix.** Every publication that carries the probes must pass, unless the feed names the connector's.

**Cost.** Some databases with several publications need the field `publication`.

**Test.** `ProbeTableTest.aTableWhoseEventsMayMissAKeyIsRefusedWithTheFix`.
