# A write that was rolled back reset a Debezium feed

**Found by** an independent, model-run test of the fixes to the Kafka feeds. Four failed inserts made 50 unchanged keys take 400 fetches. It was never released.

**Cause.** The [check for a table that is left out](debezium-settings-hide-writes.md) used counts that include rows which were rolled back.

**Fix.** The count of changes since the last `ANALYZE`, which only a commit raises, must have changed too.

**Cost.** None. A rollback that is counted in the same round as an `ANALYZE` can still reset the feed.

**Test.** `ConnectorWatchTest.aWriteThatWasRolledBackNeedsNoEvent`.
