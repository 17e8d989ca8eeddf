# Behind a wrapped transaction manager, every committed write was repeated again and again

**Found by** an independent, model-run test of the repairs to the connectors. It was never released.

**Showed as** 9.9 million log entries for 120,000 writes, and 22,206 loads of keys that nobody wrote.

**Cause.** The fix of [by-hand-inner-hides-outer-transaction](by-hand-inner-hides-outer-transaction.md) took a transaction as ended only if
nothing but Spring's code lay between it and its commit on the stack. A wrapper's frame made it look like an open outer one.

**Fix.** A transaction has ended if the method that it called is its own commit or rollback, whatever that calls in turn.

**Cost.** None.

**Test.** `NestedTransactionsTest.aCommittedTransactionWhoseManagerIsWrappedIsNotWatched`.
