# Two ways for a Spring transaction to miss its repeat

**Found by** a model-run review of the fixes. It was never released.

**Showed as** no repeat at the commit, in unit tests, which left only the repeats by time.

**Cause.** An inner transaction whose manager is a bean did not look for an outer one whose manager is not. And a flag said which hook was the current transaction's. A new transaction inside an `afterCommit` left it set on a JTA transaction that Spring had only joined, so the thread's next transaction got no hook.

**Fix.** The outermost hooked transaction always looks, and does not count those that are past their commit. Spring's own list of hooks replaces the flag. A change that is announced from another hook's `afterCommit` was suspected too, and was never lost.

**Cost.** One walk of the stack for each transaction that announces a change.

**Test.** `NestedTransactionsTest.soIsItAroundOneWhoseManagerIs` and `aJoinedTransactionThatHasYetToEndIsNotTakenForALaterOne`.
