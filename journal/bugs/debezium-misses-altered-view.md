# A Debezium feed missed ALTER VIEW

**Found by** an independent, model-run test of the Kafka feeds. 81 of 93 reads were stale after a view was swapped.

**Cause.** It hashed only views' rules.

**Fix.** Both feeds that poll PostgreSQL now share `PostgresCatalog.version`, which follows `pg_depend` and hashes row versions.

**Cost.** More DDL drops entries.

**Test.** `ProbeTableTest.aMigrationAroundTheTableStartsAnotherHistory`.
