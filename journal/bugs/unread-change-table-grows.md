# A PostgreSQL change table grew for as long as no reader ran

**Found by** a model-run review of the limits that the manual excuses.

**Cause.** Only readers deleted rows, so a backend that was removed could fill the database's disk.

**Fix.** For about one row in 4,000, the trigger looks whether a reader has run in the last minute. If none has, it deletes up to 20,000 rows and names every key, as it already did on a subscriber.

**Also considered.** Writing no row while unread: a transaction that began then and commits after a reader's return would be lost. Looking for every row: the head row's old versions pile up under a long snapshot. Sampling by `random()`: that would disturb a writer's `setseed`.

**Second fix.** That left rows that apps insert themselves, and writers that are not `READ COMMITTED`. The change table now has a sampled trigger of its own. Under `REPEATABLE READ` a delete fails only at once, so the trigger catches that. The watched tables' triggers keep their own deleting, since 0.9.0 refuses any other body.

**Left.** A `SERIALIZABLE` writer deletes nothing. Reading other writers' rows would make a conflict with them that can fail either transaction at its commit, where no trigger can catch it.

**Cost.** Each row reads the clock and one more setting.

**Test.** `ChangeTableTest.writersKeepAnUnreadTableSmallAndItsReaderThenDropsEverything` and `writersThatNameKeysThemselvesKeepAnUnreadTableSmallToo`.
