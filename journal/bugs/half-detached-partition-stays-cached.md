# Rows of a half-detached partition stayed cached

**Found by** an independent, model-run test of the SQL databases. 50 of 50 hidden rows were served for 6 s.

**Cause.** The first phase of `DETACH CONCURRENTLY` changes only `pg_inherits`.

**Fix.** Both feeds that poll PostgreSQL now share `PostgresCatalog.version`, which follows `pg_depend` and hashes row versions.

**Cost.** None.

**Test.** `ChangeTableTest.aMigrationThatChangesValuesEndsTheReading`.
