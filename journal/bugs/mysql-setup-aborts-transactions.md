# MySQL's set-up aborts transactions that read a watched table and then write it

**Found by** an independent, model-run test of the fixes to the SQL databases.

**How it showed.** With two such writers, each run of the SQL aborted 9 to 11 transactions with error 1213, on both servers. On MySQL, server-side prepared statements also got 2 to 5 errors 1615.

**Cause.** Each `DROP TRIGGER` and `CREATE TRIGGER` queues for an exclusive lock. A transaction that holds a read lock then asks for a write lock behind it, and the server aborts the transaction. Any DDL does that once, and the set-up does it six times for each table.

**Fix.** None yet, and none was tried. MariaDB could retry with `lock_wait_timeout = 0`. MySQL's least wait is a second, but one `LOCK TABLES` for each table would cut six chances to one.

**Test.** `SealSetupTest.aTransactionThatHasReadATableMayWriteItWhileTheSetUpWaits` is expected to fail.
