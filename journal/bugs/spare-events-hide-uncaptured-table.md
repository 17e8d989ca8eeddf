# Spare events hid a table that had left Debezium's list

**Found by** an independent, model-run test of the fixes to the Kafka feeds. 224 of 224 reads were stale.

**Cause.** A changed primary key gives two events for one counted write. `ConnectorWatch` kept [that credit](restart-resets-debezium-feed.md) for as long as the table was written every 12 s. A reset of the statistics gave credit too.

**Tried and failed.** Letting the credit lapse 12 s after the table's last event. The run that found this still had 30 stale reads of 216.

**Fix.** The feed no longer reads the statistics. [Each run of the connector must send an event of each table](debezium-settings-hide-writes.md).

**Cost.** See there.

**Test.** `ConnectorWatchTest.aKeyThatChangedJustBeforeTheRestartExcusesNoWrite`.
