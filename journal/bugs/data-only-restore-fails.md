# A dump of rows alone failed over our tables

**Found by** a model-run test of the SQL databases. `pg_restore --single-transaction` brought back 0 of 100 rows.

**Cause.** The dump has the change table's head row, and so does the database, under a primary key. The replicas' heartbeat and Debezium's probe had the same fault.

**Fix.** The head has no unique key. A reader that finds two rows starts the head afresh. The other two tables need their keys, so a trigger skips a restored row that they have already. See [the matrix of dumps](../postgres-dumps.md).

**Cost.** The SQL must be run again, which `install()` does by itself if its user owns the table. The feed starts afresh after such a restore, as it would anyway.

**Test.** `RestoreTest`, and `ProbeTableTest.aDumpOfRowsAloneLoadsThoughItHasTheProbesRow`.
