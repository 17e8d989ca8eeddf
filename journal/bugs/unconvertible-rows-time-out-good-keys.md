# Rows whose text has no spelling in UTF-8 time out good keys

**Found by** an independent, model-run test of [the fix for bad rows](bad-rows-time-out-good-keys.md).

**Showed as** 756 and 857 of 900 good keys not served, by a WIN1252 database 5 ms away in which a tenth of the rows were bad.

**Cause.** The error comes as the result is sent, outside the block that catches errors, so the batch is halved.

**Fix.** That block calls `convert_to(value, 'UTF8')` on each text value, which raises the error there.

**Cost.** In a batch that has a bad row, the database makes one more pass over each text value.

**Test.** `MigrationTest.rowsWithNoUtf8SpellingCostTheirBatchFewRoundTrips`, on WIN1252 and SQL_ASCII.
