# MySQL's set-up aborts transactions that read a watched table and then write it

**Found by** an independent, model-run test of the fixes to the SQL databases.

**How it showed.** With two such writers, each run of the SQL aborted 9 to 11 transactions with error 1213, on both servers. On MySQL, server-side prepared statements also got 2 to 5 errors 1615.

**Cause.** Each `DROP TRIGGER` and `CREATE TRIGGER` queues for an exclusive lock. A transaction that holds a read lock then asks for a write lock behind it, and the server aborts the transaction. Any DDL does that once, and the set-up does it six times for each table.

**Fix.** In part. Each step first looks for a lull, for up to a second (`Lull`). MariaDB tries the statement with no wait, which can abort nobody. MySQL's least wait is a second, so there the set-up watches
`performance_schema.metadata_locks` until no session holds only a read lock. A transaction can still start between that look and the statement.

A prototype, with a limit of 2 s, ran six steps under writers that read, think and write. These are the aborted transactions, in one run each, on three busy cores.

| writers | think, idle (ms) | MariaDB before | after | MySQL before | after |
| --- | --- | --- | --- | --- | --- |
| 2 | 0, 0 | 11 | 0 | 11 | 10 |
| 2 | 5, 0 | 12 | 0 | 11 | 10 |
| 4 | 5, 20 | 12 | 0 | 10 | 0 |
| 16 | 20, 100 | 12 | 0 | 16 | 3 |
| 16 | 20, 5 | 66 | 79 | 87 | 35 |

**Why the rest stays.** A trigger needs the table's exclusive lock. If the table is never idle, that lock comes only by queueing, and the server then always picks the user's transaction as the victim.

- Giving up instead would make it impossible to set up or upgrade a busy table, even one whose transactions only read or only write, and which the wait does not harm.
- One `LOCK TABLES` for each table would cut six chances to one. But it also locks the tables that the triggers write, so it can deadlock with writers of other watched tables. It also stays locked if a person's next statement fails. It was not run.

**Test.** `SealSetupTest.theSetUpLetsATransactionThatHasReadATableWriteItFirst`. `aTransactionThatHasReadATableMayWriteItWhileTheSetUpWaits` has no lull, and is expected to fail.

**Cost.** The set-up of a table that is never idle takes up to 6 s longer. The script has each trigger twice, once for each server, and a tool that runs it must keep comments that start with `/*!`.
