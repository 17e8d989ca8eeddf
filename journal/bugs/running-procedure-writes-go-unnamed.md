# A MariaDB procedure that ran through the set-up named no keys

**Found by** an independent, model-run test of the MySQL, Kafka and Redis connectors.

**How it showed.** All 20 keys that a looping job wrote were stale until a spot check caught the feed, 6 s later.

**Cause.** A running procedure keeps its statement's list of tables to lock, so a new trigger is told that the change table, or the procedure that writes it, does not exist. In 0.7.0 that killed the job. The trigger now lets the write go on, but the feed could not see that.

**Fix.** In part. The trigger takes a named lock, which needs no table. The feed stops while any connection holds such a lock, and starts a new epoch afterwards.

That missed a connection which ended between its first such write and the next poll. The only lasting sign that needs no table is one of the server's counters, such as that of `EXTRACTVALUE`. Any app that
used the same counter would lose all its hits, so that was not built.

So the set-up also finds who could make such a write. A connection that is seen idle after the last trigger was made runs no older procedure. The rest go in the comment of the catalog's procedure, and those that still exist are part of the epoch.
The end of each drops the entries once, whether it wrote or not.

**What is left.** A connection that is reset, and so loses its lock, between its first such write and the next poll. Its writes are missed until it ends.

**What failed.** A cure for that was built and run on MariaDB 10.11: a reader does not start until it has seen each listed connection idle. It held the feed back for just as long as the job ran, so the reset no longer mattered.
But the server does not show whether a busy connection is in a procedure. Beside a standby that only repeated `SELECT GET_LOCK('leader', 5)`, 20 of 20 starts in 17 s were refused, and the feed began only once the standby had its lock.
A long report would do the same. That would stop the feeds of ordinary apps for hours, so it was undone.

**Test.** `SealSetupTest.aProcedureThatBeganBeforeTheSetUpStopsTheFeedUntilItsConnectionEnds` and `suchAProcedureIsNoticedThoughItsConnectionEndsBetweenTwoRounds`. `suchAProcedureIsNoticedThoughItsLocksAreReleasedBetweenTwoRounds` is expected to fail.

**Cost.** A pooled connection that ran such a job, or wrote while a restore had dropped the change table, stops the feed until the pool closes it.
