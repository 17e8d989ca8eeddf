# Spare events hid a table that had left Debezium's list

**Found by** an independent, model-run test of the fixes to the Kafka feeds. 224 of 224 reads were stale.

**Cause.** A changed primary key gives two events for one counted write. `ConnectorWatch` kept [that credit](restart-resets-debezium-feed.md) for as long as the table was written every 12 s. A reset of the statistics gave credit too.

**Fix.** Credit lapses 12 s after the table's last event, and a count that falls gives none.

**Still open.** Within those 12 s, a spare event looks like one whose write is yet to be counted. A write that it excuses is missed until a later write is counted, or a spot check finds it. The run that found this now has 30 stale reads of 216, the last 5.1 s after the write.

**Test.** `ConnectorWatchTest.writesWithNoEventsDoNotKeepSpareEventsAlive` and `aResetOfTheStatisticsExcusesNoWrite`. `aKeyThatChangedJustBeforeTheRestartExcusesNoWrite` is expected to fail.
