# A generated key column passed the checks of Debezium's feed

**Found by** an independent, model-run test of the Kafka feeds, as a lead: such a key stopped the feed.

**Cause.** PostgreSQL publishes a stored generated column only from version 18, and only if asked to. The check refused only virtual columns.

**Fix.** The feed refuses such a key as it starts, and names the cure, unless the publication has `publish_generated_columns`.

**Test.** `ProbeTableTest.aTableWhoseEventsMayMissAKeyIsRefusedWithTheFix`.
