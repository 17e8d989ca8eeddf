# After a view is replaced by one whose key joins numbers, lookups fail until a restart

**Found by** an independent, model-run test of the Kafka and database fixes. On MySQL and on MariaDB, 75 of 75 lookups failed.

**Cause.** `RowQuery` learns which collation to name only from a statement that succeeds. This one fails first, for a mix of collations.

**Open.** No fix has been tried. Forgetting the table's shape at that error would do, but a key that its column cannot hold gives the same error, and would then cost more round trips.

**Test.** `RowFetchTest.aViewMayBeReplacedByOneThatJoinsNumbersIntoItsKey` is expected to fail.
