# A MariaDB import blocked every other writer

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** Three of three writes timed out behind an import, and `UPDATE IGNORE` crashed the server.

**Cause.** Bulk mode locks the empty change table.

**Fix.** As for [the lost rows](mariadb-import-loses-rows.md).

**Test.** `WithAndWithoutTest.writersOfOtherRowsDoNotWaitForAnOpenTransaction`.

**Cost and limits.** Such an import drops all the backend's entries.
