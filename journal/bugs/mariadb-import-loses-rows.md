# A MariaDB import reported rows that it did not store

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** With both of its checks off, an import that met one duplicate reported 100 rows and stored none.

**Cause.** The seal kept the change table empty. The trigger's insert then began InnoDB's bulk mode, where an error undoes the whole transaction.

**Fix.** Such a writer's triggers insert nothing, and record a loss. The table also has a permanent row.

**What failed.** Having the trigger look for the permanent row. In a trigger that read takes an exclusive lock, so imports waited for each other.

**Test.** `WithAndWithoutTest.aWriteEndsTheSameAndItsKeyIsDropped`.

**Cost and limits.** Such an import drops all the backend's entries.
