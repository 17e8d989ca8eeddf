# A connector's restart reset a Debezium feed

**Found by** an independent, model-run test of the fixes to the Kafka feeds. It took two writes just before the restart. It was never released.

**Cause.** PostgreSQL counted the second write 10 s late, when the feed had forgotten its event.

**Tried and failed.** Setting recent events against later counts. That could [excuse a write that was left out](spare-events-hide-uncaptured-table.md).

**Fix.** The feed no longer reads the statistics. With `captures_publication`, a restart costs nothing. Without it, [every restart now resets the feed](debezium-settings-hide-writes.md), since the connector may have left a table out.

**Test.** `DebeziumTest.aConnectorThatIsKilledAndSendsEventsTwiceCostsNoReset`.
