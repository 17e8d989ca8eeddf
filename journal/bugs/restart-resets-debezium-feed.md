# A connector's restart reset a Debezium feed

**Found by** an independent, model-run test of the fixes to the Kafka feeds. It took two writes just before the restart. It was never released.

**Cause.** PostgreSQL counted the second write 10 s late, when the feed had forgotten its event.

**Fix.** Recent events are set against later counts.

**Cost.** A change of a primary key gives two events, so it can [excuse a write that is left out](spare-events-hide-uncaptured-table.md).

**Test.** `ConnectorWatchTest.aWriteWhoseEventCameBeforeTheRestartMayBeCountedAfterIt`.
