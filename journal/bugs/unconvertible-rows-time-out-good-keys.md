# Rows whose text has no spelling in UTF-8 time out good keys

**Found by** an independent, model-run test of [the fix for bad rows](bad-rows-time-out-good-keys.md).

**Showed as** 756 and 857 of 900 good keys not served, by a WIN1252 database 5 ms away in which a tenth of the rows were bad.

**Cause.** The error comes as the result is sent, outside the block that catches errors, so the batch is halved.

**Open.** No fix has been tried. Calling `convert_to(value, 'UTF8')` inside that block should raise the error there.

**Test.** `MigrationTest.rowsWithNoUtf8SpellingCostTheirBatchFewRoundTrips` is expected to fail.
