# An asynchronous request cached its session's old entity

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 81 of 81 later requests got the old price.

**Cause.** The load was dated from its transaction, though the session was older.

**Fix.** A transaction that begins in an open session cannot date a load. Only the request's page can.

**Cost.** Such loads are not stored.

**Test.** `CacheableTest.aLoadInATransactionThatIsYoungerThanItsSessionIsNotStored`.
