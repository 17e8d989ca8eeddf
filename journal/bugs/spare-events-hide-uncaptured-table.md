# Spare events hid a table that had left Debezium's list

**Found by** an independent, model-run test of the fixes to the Kafka feeds. 224 of 224 reads were stale.

**Cause.** A changed primary key gives two events for one counted write. `ConnectorWatch` keeps [that credit](restart-resets-debezium-feed.md) for as long as the table is written every 12 s.

**Fix.** **Open, and not tried.** Each event's credit should lapse by itself.

**Test.** None yet.
