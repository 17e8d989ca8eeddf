# Removing a change table deadlocked the app

**Found by** a model-run test of the SQL databases. A checkout that read a row and updated it 1.5 s later was aborted by the manual's `DROP SCHEMA tailblame CASCADE`.

**Cause.** The drop locks the change table and then the watched tables, and writers lock them the other way round.

**Fix.** The manual first has you run the SQL with no `watch`. The test of that step then failed too. The SQL took a lock that stops writers, and strengthened it to drop the trigger. PostgreSQL at once aborts a reader that goes on to write between those two locks. The SQL now takes the stronger lock from the start.

**Cost.** None.

**Test.** `HarmlessSetupTest.aChangeTableIsRemovedWhileATransactionReadsATableAndThenWritesIt`.
