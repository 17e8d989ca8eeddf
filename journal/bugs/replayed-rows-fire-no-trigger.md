# Rows that were replayed from a binary log stayed stale

**Found by** an independent, model-run test of the SQL databases, as a lead.

**How it showed.** In a test, replaying one table's row events, as a flashback does, named no key and dropped nothing.

**Cause.** Row events fire no trigger. A whole log brings its own change rows, which the feed notices, but a log that is filtered by table does not.

**Fix.** The server's count of `BINLOG` statements is part of the feed's epoch. A replay that a person holds open for seconds before its last commit can still be missed.

**Test.** `RecoveryTest.replayedRowsThatBringNoChangeRowsEndTheEpoch`.

**Cost.** A replay of any table on the server drops the entries.
