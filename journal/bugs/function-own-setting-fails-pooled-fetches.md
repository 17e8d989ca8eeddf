# A query that set its own variable failed every pooled lookup

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 840 of 840 lookups refused, where a function set a variable through a helper and read it back.

**Cause.** A [fix for a pooler's leftover settings](other-clients-set-local-changes-values.md) took that for another client's doing.

**Fix.** That fix is undone.

**Cost.** The bugs that it fixed are open.

**Test.** `BystanderTest.aQueryThatSetsItsOwnVariable`.
