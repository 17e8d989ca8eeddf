# A table that left watch kept its trigger, which later failed its writes

**Found by** an independent, model-run test of the SQL databases. After the old key's column was dropped, every write failed. Renaming a watched key did the same.

**Cause.** The script touched only tables that are watched now, and the trigger let a missing column raise an error.

**Fix.** In PostgreSQL the script drops such triggers, and a trigger that lacks its column names every key.

**Cost.** Two backends that watch different tables cannot share a change table.

**Test.** `HarmlessSetupTest.aTableThatLeavesWatchFiresNoTrigger`, `theOwnersStatementsEndTheSameWithAndWithoutOurTables`.

**MySQL and MariaDB.** `install()`, and the SQL on MariaDB, drop such triggers. On MySQL the SQL stops first, and names them. See `SealSetupTest.aTableThatLeavesWatchLosesItsTriggers`.
