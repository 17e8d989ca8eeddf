# A word in any write's text emptied a MySQL backend

**Found by** an independent, model-run test of the MySQL, Kafka and Redis connectors.

**How it showed.** While another table took comments such as "A lovely view of the sea", 50 unchanged keys were fetched 203 and 553 times in 30 s, against once.

**Cause.** The fix for [a view that waits behind a backup](view-replaced-during-backup-stays-stale.md) lists waiting statements that have the word `view`, `rename` or `exchange`. Every write waits, if only for its commit.

**Fix.** A statement whose first word shows that it reads or writes rows is left out. Any other stays in the list, since a migration may begin with comments of several kinds.

**Test.** `SealTest.aWaitingWriteWhoseTextHasAMigrationsWordsResetsNothing`.

**Cost.** None.
