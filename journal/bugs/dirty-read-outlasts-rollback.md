# A row that was read uncommitted stayed cached after its rollback

**Found by** an independent, model-run test, as a lead.

**Showed.** On MariaDB, an annotated method still counted a row over 2 s after its rollback.

**Cause.** A rollback takes its triggers' rows with it, so the entry was renewed.

**Fix.** Nothing is stored from a caller's `READ_UNCOMMITTED` transaction. A value is not renewed if its method begins such a transaction, or if that is the pool's level.

**Cost.** Those hits, on PostgreSQL too, where that level reads only committed rows. A level that a method sets by its own SQL is not seen.

**Test.** `AppMysqlTest.aRowThatWasReadUncommittedDoesNotOutlastItsRollback`.
