# A job with no transaction had its writes repeated until the feed reset

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** 14.7 million log entries for 150,000 writes, inside a method marked `NOT_SUPPORTED`.

**Cause.** That scope's frame on the stack was taken for [an outer transaction with no hook](bean-inner-hides-outer-transaction.md).

**Fix.** A transaction that was hooked as it began looks at the stack only if Spring suspended a real one for it. That is read from a private field, and taken as no if the field is missing.

That left two faults where a manager is no bean. Its transactions inside such a job were still repeated. And one of its transactions around such a job missed its repeat, since the transaction inside had suspended only the empty scope. Scopes that come from annotations are now read from Spring's own list of them, which says which are empty and what each suspended.

**Open.** Both remain for an empty scope that is made with a `TransactionTemplate`, which is in no list. The missed repeat is then [a commit that the cache cannot see](known-S3-change-before-commit.md).

**Tried and failed.** Counting one frame on the stack as the empty scope that a transaction had suspended, and watching if there were more. That mended the missed repeat, but brought the flood back for two empty scopes, one inside the other, where every manager is a bean. From inside, the two cases look the same. The other fault needs the status of the inner template, which nothing gives.

**Cost.** None.

**Test.** `NestedTransactionsTest.aScopeWithNoTransactionIsNotWatched`, `anEmptyScopeIsNotWatchedAroundATransactionWhoseManagerIsNoBean` and `aTransactionThatAnEmptyScopeHasSuspendedIsWatched`. The open part is `aTemplatesEmptyScopeIsNotWatchedAroundAManagerThatIsNoBean` and `butATransactionThatATemplatesEmptyScopeHasSuspendedIs`, expected to fail. The attempt broke `twoEmptyScopesOfTemplatesAreNotWatched`.
