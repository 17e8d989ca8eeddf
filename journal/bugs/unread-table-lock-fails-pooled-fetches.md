# A lock on a table that the query never read failed every pooled lookup

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 240 of 240 lookups timing out, while a migration held a table that was named like a field of the query's JSON.

**Cause.** A [fix for a pooler's leftover settings](other-clients-set-local-changes-values.md) wrote out that table's policy, which waits for its lock.

**Fix.** That fix is undone.

**Cost.** The bugs that it fixed are open.

**Test.** `BystanderTest.aLockOnATableThatIsNamedLikeAWordOfTheQuery`.
