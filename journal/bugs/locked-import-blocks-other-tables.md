# A load under LOCK TABLES blocks writes to the other watched tables

**Found by** an independent, model-run test of the clients and connectors. A 10 s load of `products` held 3 of 3 writes to `prices` throughout. MariaDB does that only if the loader has autocommit off.

**Cause.** `LOCK TABLES` also locks every table that a locked table's triggers could write, and a backend's watched tables share one change table.

**Open.** No fix was built. The server takes those locks before any trigger runs, so no trigger can avoid them. Each watched table would need a change table and spare rows of its own, with one seal over them all.
The seal would also have to pass over a locked table and vouch for nothing meanwhile.

**Test.** `WithAndWithoutTest.aLockOnOneWatchedTableHoldsUpNoWriteToAnother` is expected to fail.
