# A write with sql_log_bin off stopped every replica

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** The replica stopped with error 1032.

**Cause.** The change row's insertion was not logged, but its deletion was.

**Fix.** Such a writer records a loss instead. See [which rows the seal may delete](../mysql.md#which-rows-the-seal-may-delete).

**Test.** `WithAndWithoutTest.aWriteEndsTheSameAndItsKeyIsDropped`.

**Cost and limits.** Such a write drops all the backend's entries.
