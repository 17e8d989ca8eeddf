# After a view is replaced by one whose key joins numbers, lookups fail until a restart

**Found by** an independent, model-run test of the Kafka and database fixes. On MySQL and on MariaDB, 75 of 75 lookups failed.

**Cause.** `RowQuery` learnt which collation to name only from a statement that succeeded. This one failed first, for a mix of collations.

**Fix.** When a statement for one key fails in that way, `RowQuery` asks for the collation again. If that has changed, it repeats the statement.

**Cost.** A key that its column's character set cannot hold gives the same error, and now takes one more statement.

**Test.** `RowFetchTest.aViewMayBeReplacedByOneThatJoinsNumbersIntoItsKey`.
