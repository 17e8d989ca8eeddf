# Emptying a temporary table stops a Kafka feed over MySQL

**Found by** an independent, model-run test of the latest fixes. A connection in another schema truncated its own temporary table once a second. On MySQL and on MariaDB, 40 unchanged keys took 480 fetches in 20 s. They took 1 with `DELETE`, and 2 in 0.7.0.

**Cause.** To [see a table's restore](kafka-misses-mysql-table-restore.md), `MysqlIdentity` reads the whole server's `Com_truncate`. Each change ends the reading, and a new one needs 2 s of quiet. The log says to list the `tables`, which does not narrow that counter.

**Open.** No fix has been tried. An ordinary user cannot see which table was emptied, so leaving the counter out would miss restores. A field could let the user choose that, and the log should name the cause. The changelog states the cost.

**Test.** `MysqlIdentityTest.emptyingATemporaryTableInAnotherSchemaStartsNoHistory` is expected to fail.
