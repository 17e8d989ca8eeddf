# A job with no transaction had its writes repeated until the feed reset

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** 14.7 million log entries for 150,000 writes, inside a method marked `NOT_SUPPORTED`.

**Cause.** That scope's frame on the stack was taken for [an outer transaction with no hook](bean-inner-hides-outer-transaction.md).

**Fix.** A transaction that was hooked as it began looks at the stack only if Spring suspended a real one for it. That is read from a private field, and taken as no if the field is missing.

**Cost.** None.

**Test.** `NestedTransactionsTest.aScopeWithNoTransactionIsNotWatched`.
