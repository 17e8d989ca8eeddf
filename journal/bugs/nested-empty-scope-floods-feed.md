# An empty scope inside a chunk of an empty scope had its writes repeated without end

**Found by** an independent, model-run test of the fixes to the Java API. It was never released.

**Showed as** 12 million log entries for 160,000 writes. A `NOT_SUPPORTED` job called a transaction, which called a `NOT_SUPPORTED` method that wrote.

**Cause.** An empty scope counted no others as it ended, lest it count itself. So the job was taken for [an outer transaction with no hook](not-supported-job-floods-feed.md).

**Fix.** It counts those that lie outside a real transaction.

**Cost.** None.

**Test.** `NestedTransactionsTest.anEmptyScopeInsideAChunkOfSuchAJobIsNotWatched`.
