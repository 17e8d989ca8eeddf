# One bad row timed out a query that is slow to plan

**Found by** an independent, model-run test of the repairs to the connectors.

**Showed as** 588 of 588 good keys timing out, with a join of 8 tables and one bad row in each page. It was never released.

**Cause.** [A fix for bad rows](bad-rows-time-out-good-keys.md) ran the query once for each key in PL/pgSQL, and so planned it for each.

**Fix.** That fix is undone. Its successor plans the query once for each bad key.

**Test.** `MigrationTest.aBadRowDoesNotCostAPlanForEachKey`.
