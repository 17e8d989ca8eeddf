# MariaDB's feed named a key before its commit showed

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 50 of 50 changed keys stale 15 s after a commit.

**Cause.** A transaction that uses an Aria table commits in one phase. MariaDB logs it, moves `Binlog_snapshot_position`, and only then commits InnoDB. The keys were named and fetched again in between.

**Fix.** Such a transaction ends in a `COMMIT` statement and not an XID. Its keys are held until its thread's statement has ended. A feed that starts has no stream to show that, so it waits for every statement that may be committing, where a rise of `Binlog_commits` used to be enough. That also covers a slow XA commit at the start. An independent, model-run test found that a query waiting for a row then kept the feed from starting, so more states are now known to hold no commit.

**Cost.** One query of the process list in each round that has such a transaction. A long statement that its thread runs next can hold the feed up, unless its state shows that it is not committing.

**Test.** `BinlogCommitTest.aTransactionThatUsesAriaIsVisibleWhenItIsNamed`.
