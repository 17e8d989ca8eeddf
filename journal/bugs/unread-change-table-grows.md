# A PostgreSQL change table grew for as long as no reader ran

**Found by** a model-run review of the limits that the manual excuses.

**Cause.** Only readers deleted rows, so a backend that was removed could fill the database's disk.

**Fix.** For about one row in 4,000, the trigger looks whether a reader has run in the last minute. If none has, it deletes up to 20,000 rows and names every key, as it already did on a subscriber.

**Also considered.** Writing no row while unread: a transaction that began then and commits after a reader's return would be lost. Looking for every row: the head row's old versions pile up under a long snapshot. Sampling by `random()`: that would disturb a writer's `setseed`.

**Left.** Only a `READ COMMITTED` writer deletes, since a delete could fail a stricter transaction. Rows that apps insert themselves fire no trigger.

**Cost.** Each row reads the clock and one more setting.

**Test.** `ChangeTableTest.writersKeepAnUnreadTableSmallAndItsReaderThenDropsEverything`.
