# The eviction's insert failed a method that had succeeded

**Found by** an independent, model-run test of the cache annotations.

**Showed.** On PostgreSQL, 20 of 20 calls that caught a duplicate key failed.

**Cause.** The row was inserted in the aborted transaction, and under the transaction's timeout.

**Fix.** The insert runs on the bare connection, behind a savepoint, and falls back to the queue. Only catching the error would let PostgreSQL's commit return normally and lose the write.

**Cost.** Three round trips in each evicting transaction, in place of one for each row.

**Test.** `BesideCaffeineTest.aWriteEndsAsWithCaffeineAndIsEvicted`.
