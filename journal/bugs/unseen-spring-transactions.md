# Three kinds of Spring transaction missed their repeat

**Found by** the project itself, and left open in 0.6.0 to save hits.

**Showed as** no repeat at the commit of a transaction whose manager is no bean. That happened if a template's `NOT_SUPPORTED` scope lay inside it, or if the manager
took no hooks, with or without a bean's transaction inside.

**Cause.** The thread's stack was read only when Spring had suspended a real transaction.

**Fix.** The stack is always read, as the outermost known transaction ends, or at once if none is known. A scope that Spring says is empty is not counted. This is the attempt
that [was undone before](not-supported-job-floods-feed.md), with one rule fewer.

**Cost.** One stack trace for each transaction that announces a change, and for each change outside a transaction. Two empty scopes of templates, one inside the other,
look like a transaction around an empty scope, so their changes are repeated until they end. That can reset the feed, which costs hits, where the other choice cost a right answer.

**Test.** `NestedTransactionsTest.aTransactionThatATemplatesEmptyScopeHasSuspendedIsWatched`, `aManagerThatTakesNoHooksAndIsNoBeanIsWatched` and
`aManagerThatTakesNoHooksIsWatchedAroundABeansTransaction`. The cost is `twoEmptyScopesOfTemplatesAreNotWatched`, now expected to fail.
