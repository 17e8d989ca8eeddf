# A load under LOCK TABLES blocks writes to the other watched tables

**Found by** an independent, model-run test of the clients and connectors. A 10 s load of `products` held 3 of 3 writes to `prices` throughout. MariaDB does that only if the loader has autocommit off.

**Cause.** `LOCK TABLES` also locks every table that a locked table's triggers could write, and a backend's watched tables share one change table.

**Open.** Eight shapes of trigger were run on MySQL 8.4 and MariaDB 10.11. One session held `LOCK TABLES a WRITE` with autocommit off, and another inserted in `b`, with a second to wait.

| the triggers of `a` and `b` write | MySQL | MariaDB |
| --- | --- | --- |
| One table | Timed out | Timed out |
| One table, through a view each | Timed out | Timed out |
| One table, through a procedure each | Timed out | Timed out |
| A named partition each | Timed out | Timed out |
| One table, by dynamic SQL that would hide it from `LOCK TABLES` | Error 1336 | Error 1336 |
| One table, with a handler for the timeout, and on MariaDB no wait | Timed out | Failed at once, despite the handler |
| A table each, and a shared head table in a branch that is not taken | Timed out | Went through |
| A table each, and nothing shared | Went through, but a read of both change tables timed out | Went through |

So only the last works on both. Each watched table would need a change table, spare rows and a procedure of its own, with one seal over them all that counts each table's strays.
That replaces the stored format, and the seal whose order of deletions keeps replicas and recoveries running. It was not built, since a mistake there stops a user's replica, while this bug only delays a write.

**Test.** `WithAndWithoutTest.aLockOnOneWatchedTableHoldsUpNoWriteToAnother` is expected to fail.
