# A change was not repeated at the commit of a manager that takes no hooks

**Found by** an independent, model-run reading of the Spring starter.

**Showed as** no repeat at the commit, in a test with a manager set to `SYNCHRONIZATION_NEVER`. That is [a commit that the cache cannot see](known-S3-change-before-commit.md).

**Cause.** A transaction's end was heard only through a hook, which such a manager does not take.

**Fix.** The listener that is on every manager bean ends such a transaction itself.

**Open.** Such a manager that is no bean has no listener either.

**Cost.** A change that is made inside a message listener's transaction, whose manager takes no hooks by default, is announced once more as that ends.

**Test.** `NestedTransactionsTest.aTransactionWhoseManagerTakesNoHooksIsFollowedToItsRealCommit` and `suchATransactionIsForgottenHoweverItEnds`. The open part is `evenIfThatIsNoBean`, expected to fail.
