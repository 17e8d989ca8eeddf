# A transaction that was run by hand hid an outer one

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** an old price 20 s after the outer commit.

**Cause.** A commit on the stack cancelled out one scope, though a transaction that is run by hand has none.

**Fix.** It cancels only the scope that called it.

**Cost.** None.

**Test.** `NestedTransactionsTest.anOuterTransactionOfNoBeanIsWatchedAroundOneThatIsRunByHand`.
