# A table's owner could add no partition after a superuser ran the set-up

**Found by** an independent, model-run test of the SQL databases. `CREATE TABLE ... PARTITION OF` failed with "permission denied for function".

**Cause.** PostgreSQL checks `EXECUTE` when it copies a trigger to a partition, and the script revoked that.

**Fix.** Everyone has `EXECUTE`, so later owners do too.

**Cost.** A role with `USAGE` on the schema can put the trigger on a table of its own, and so name keys.

**Test.** `HarmlessSetupTest.theOwnersStatementsEndTheSameWithAndWithoutOurTables`.
