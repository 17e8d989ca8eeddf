# A connector that read a standby restarted unseen

**Found by** an independent, model-run test of the fixes to the feeds. After the connector was restarted without the watched table, 224 of 224 reads were stale.

**Cause.** The feed sees [a restart](debezium-settings-hide-writes.md) as a new sender of one of the primary's slots. The connector had no slot there, and another consumer's sender was taken for its own.

**Fix.** Once probes come back, the connector's slot must have a sender on the primary. Otherwise the feed stops and says so. The slot is `debezium`, or the feed's `slot`.
The feed still watches every sender, since a slot with the default name may be another connector's.

**Still assumed.** If another connector reads a slot of the same name on the primary, nothing shows that this one reads a standby.

**Cost.** A connector on a standby gives no long-lived hits. A slot with another name must be given in the feed.

**Test.** `ConnectorWatchTest.aConnectorThatReadsAStandbyIsRefusedWhoeverReadsThePrimary`.
