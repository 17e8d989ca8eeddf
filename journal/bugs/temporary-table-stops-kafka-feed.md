# Emptying a temporary table stops a Kafka feed over MySQL

**Found by** an independent, model-run test of the latest fixes. A connection in another schema truncated its own temporary table once a second. On MySQL and on MariaDB, 40 unchanged keys took 480 fetches in 20 s. They took 1 with `DELETE`, and 2 in 0.7.0.

**Cause.** To [see a table's restore](kafka-misses-mysql-table-restore.md), `MysqlIdentity` read the whole server's `Com_truncate`. Each change ends the reading, and a new one needs 2 s of quiet. The log said to list the `tables`, which did not narrow that counter.

**Open.** The log now names the cause. One fix was built and undone: InnoDB's ids in place of the counters. MySQL 8.4 shows its files' ids to any user, and MariaDB its tables' ids to a user with `PROCESS`.
An independent, model-run test of the feeds then found three wrong answers that it caused, and a cost.

| case | result |
| --- | --- |
| The source's table is in another schema than the URL's, and is emptied and loaded | 176 of 176 reads were stale. |
| A general tablespace has its table's and its schema's name | 173 of 173 were stale. |
| On MariaDB, a plain table is exchanged with a partition and back while the reader is paused | 174 of 174 gave "not found". |
| Another schema has 11,000 partitions | The database took 0.19 to 0.24 cores, against 0.03 to 0.06. |

A read under an older snapshot would also show an emptied table. That was not built, since it gives no number that two relays could agree on.

No finer counter can be had with a user that has only `SELECT`. The server has one `Com_truncate`, for temporary tables too. The performance schema's digests name the table, but need a grant, are off by default on MariaDB, and fill up. The binary log names it, but a user that may read that log can use it as the feed. And a feed's `tables` cannot narrow the count, since `TRUNCATE other.prices` must still count for a source that names no schema.

**Test.** `MysqlIdentityTest.emptyingATemporaryTableInAnotherSchemaStartsNoHistory` is expected to fail. `anExchangeAndBackOrAnotherSchemasTruncationStartsAHistory` guards the next attempt.
