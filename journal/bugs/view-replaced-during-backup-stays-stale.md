# A view that was replaced during a backup stayed stale

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** Fifty of 50 keys were stale for up to 19 s.

**Cause.** The count of such statements rises as a statement starts, and this statement then waited.

**Fix.** The epoch also lists such statements while they wait for a lock, so it changes again as they end. That covers renames, and views in other databases, which a hash of this database's views would not.

**Test.** `SealTest.aViewThatIsReplacedAfterWaitingForABackupEndsTheEpochThen`.

**Cost and limits.** Each round reads the process list.
