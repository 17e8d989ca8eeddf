# The owner's pg_dump failed after a superuser ran the set-up

**Found by** an independent, model-run test of the SQL databases. `pg_dump` exited with "permission denied for schema tailblame".

**Cause.** Only the cache's user got rights to our tables.

**Fix.** All three scripts let the database's owner read them, and each role that can read every other table.

**Cost.** Those roles can see changed keys. Restoring a partitioned table's event trigger still takes a superuser.

**Test.** `HarmlessSetupTest.whoeverCouldDumpTheDatabaseStillCan`.
