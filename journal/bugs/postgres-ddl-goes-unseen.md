# A change table missed migrations of views, types and roles

**Found by** an independent, model-run test of the SQL databases. Six backends were stale 10 s after their migrations.

**Cause.** The check listed the kinds of DDL that someone had thought of.

**Fix.** Both feeds that poll PostgreSQL now share `PostgresCatalog.version`, which follows `pg_depend` and hashes row versions.

**Other tries.** The prototype hashed all roles and materialized views, so each new login role or refresh would have emptied the cache. Roles now count only under row security.

**Cost.** More DDL drops entries.

**Test.** `ChangeTableTest.aMigrationThatChangesValuesEndsTheReading`.
