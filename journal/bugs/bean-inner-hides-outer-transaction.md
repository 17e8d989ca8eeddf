# Two ways for a Spring transaction to miss its repeat

**Found by** a model-run review of the fixes, and shown by an independent, model-run test of the Java API. It was never released.

**Showed as** an old price still served 20 s after an outer transaction's commit, which came 14 s after the change was announced.

**Cause.** An inner transaction whose manager is a bean did not look for an outer one whose manager is not. And a flag said which hook was the current transaction's. A new transaction inside an `afterCommit` left it set on a JTA transaction that Spring had only joined, so the thread's next transaction got no hook.

**Fix.** The outermost hooked transaction always looks, and does not count those that are past their commit. Spring's own list of hooks replaces the flag. A change that is announced from another hook's `afterCommit` was suspected too, and was never lost.

**Cost.** One walk of the stack for each transaction that announces a change.

**Test.** `NestedTransactionsTest.anOuterTransactionOfNoBeanIsWatchedAroundThatOfABean` and `aJoinedTransactionThatHasYetToEndIsNotTakenForALaterOne`.
