# A job with no transaction replayed every write at its end

**Found by** an independent, model-run test of the Java API. It was never released.

**Showed as** 400,000 changes announced again as a `NOT_SUPPORTED` job returned, which dropped every entry. The job had called `invalidate` once, outside its chunks' transactions.

**Cause.** That call hooked the job's scope, which then counted as a transaction around each chunk.

**Fix.** A scope with no transaction repeats only what was announced directly in it. It still does that, since a Hibernate session may be flushed as it ends.

**Cost.** None.

**Test.** `NestedTransactionsTest.aScopeWithNoTransactionDoesNotKeepTheChangesOfThoseInside`.
