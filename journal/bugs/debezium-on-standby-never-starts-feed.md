# With a connector on a standby, the log gave a cure that could not help

**Found by** an independent, model-run test of the fixes to the feeds. The feed asked for a write to a table that was written twice a second. It was never released.

**Cause.** An event counts only after a sender has been seen, and the primary had none.

**Fix.** The feed [cannot follow such a connector safely](debezium-on-standby-hides-dropped-table.md), and now says to have it read the primary.

**Test.** `ConnectorWatchTest.aConnectorThatReadsAStandbyIsRefusedWhoeverReadsThePrimary`.
