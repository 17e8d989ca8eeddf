# Emptying a temporary table stops a Kafka feed over MySQL

**Found by** an independent, model-run test of the latest fixes. A connection in another schema truncated its own temporary table once a second. On MySQL and on MariaDB, 40 unchanged keys took 480 fetches in 20 s. They took 1 with `DELETE`, and 2 in 0.7.0.

**Cause.** To [see a table's restore](kafka-misses-mysql-table-restore.md), `MysqlIdentity` read the whole server's `Com_truncate`. Each change ends the reading, and a new one needs 2 s of quiet. The log said to list the `tables`, which did not narrow that counter.

**Fix.** In part. A table's mark has InnoDB's ids in place of that counter, where the user can see them. The first fix assumed that they need `PROCESS`. MySQL 8.4 in fact shows `INNODB_TABLESPACES_BRIEF` to any user.
If a server refuses, or shows no id for the table, the counter is used as before.

| statement | MySQL's file id | MariaDB's table id |
| --- | --- | --- |
| `TRUNCATE` | Changes | Changes |
| `DISCARD TABLESPACE`, before an import | Stays | Changes |

So MySQL still needs its count of `ALTER TABLE`.

**What is left.** MariaDB showed a user without `PROCESS` nothing that lasts: `INNODB_SYS_TABLES` and `INNODB_SYS_TABLESPACES` are refused, `FILES` is empty, and `CREATE_TIME` stays. The log now names the grant.

One more way was reasoned about and not built. A read under an older snapshot fails once its table has been emptied. But that gives no number that two relays could agree on, and a paused reader would hold the snapshot.

**Test.** `MysqlIdentityTest.emptyingATemporaryTableInAnotherSchemaStartsNoHistory`. `emptyingAnotherTableStartsNoHistoryForAMariaDbUserWithoutProcess` is expected to fail.
