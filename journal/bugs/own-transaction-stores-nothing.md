# A cached method's own transaction turned its cache off

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 200 reads of one key made 200 queries.

**Cause.** With the transaction's advice outermost, it was taken for a caller's.

**Fix.** Each call notes whether its caller had a transaction. If not, the value is stored after the commit.

**Cost.** None.

**Test.** `LoadsTest.aLoadInTheMethodsOwnOuterTransactionIsStoredOnlyIfThatCommits`.
