# The printed SQL committed a migration that then failed

**Found by** an independent, model-run test of the SQL databases. Under Flyway, a statement before our SQL stayed committed, and ran twice: a price of 25 became 250,000.

**Cause.** The script ended with `COMMIT`. So did that of Debezium's probe.

**Fix.** Every PostgreSQL script is one `DO` block, from `PostgresSetup`.

**Cost.** In a migration, the locks last until it commits. That caused [another bug](two-backends-setup-blocks-writers.md).

**Test.** `HarmlessSetupTest.aMigrationThatFailsAfterTheScriptsIsUndoneWhole`.
