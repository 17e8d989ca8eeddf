# A key that was worked out early lost a confirmed inner write

**Found by** an independent, model-run test of the later Spring fixes.

**Showed.** 20 calls returned normally, and none of their `REQUIRES_NEW` payments was saved.

**Cause.** The method's key called a transactional bean, and was worked out at the inner commit. That bean threw, and marked the transaction for rollback. Catching the exception does not undo that.

**Fix.** A key or condition that may call a bean is left to Spring. Commits carry a [hold](audit-commit-clears-cache.md), which is released after Spring's own eviction.

**Cost.** Such an eviction takes three rows and a queued transaction, even with a harmless `KeyGenerator`. An argument's getter is no longer called in the middle of the method, but is still called before the commit, as in 0.7.0.

**Test.** `LateEvictionsTest.aKeyThatCallsABeanIsLeftUntilAfterTheCommit` and `noGetterOfAKeyIsCalledInTheMiddleOfItsMethod`.
