# A join still locked every partition of the joined table

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 804 locks for one key, with the manual's own query on two tables of 200 partitions.

**Cause.** The planner does not carry `id = ANY(array)` across a join, even for an array of one.

**Fix.** A [plan for one key](partitions-fill-lock-table.md) has `id = key` in place of `id = ANY(?)`.

**Tried and failed.** That alone. Examining the query with no keys still planned the joined table, so it is now kept from being planned at all.

**Cost.** None.

**Test.** `PlanTest.onlyTheKeysPartitionsAreLocked`.
