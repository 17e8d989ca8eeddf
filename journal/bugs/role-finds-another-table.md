# A change table's feed asked for SQL that had already been run

**Found by** an independent, model-run test of the SQL databases, as a lead.

**Showed as** a feed that never started, for a source whose `role` had a schema of its own name. No read was stale. The replication feed followed the right table.

**Cause.** The feed resolves a table's name as the source does. The SQL resolves it as whoever runs the SQL, and so put the trigger on a table of that name in `public`.

**Fix.** The feed still refuses, and now also says to name the table with its schema.

**Test.** `TableModeTest.aFeedWhoseRoleFindsAnotherTableThanTheScriptDidAsksForTheSchema`.
