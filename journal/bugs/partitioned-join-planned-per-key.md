# A join on a partitioned table was planned for each key

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 20 of 20 pages of 30 misses timing out, on a join of eight tables of which one had 64 partitions. [The fix for locked
partitions](partitions-fill-lock-table.md) caused it.

**Cause.** The choice to plan each key apart counted only partitions, and not the work of planning the join again.

**Fix.** A key's plan is weighed by the square of the tables that it reads. That is a guess, but timing the planner would make the choice
differ from one fetch to the next.

**Cost.** A batch of several keys on such a join locks all of its few partitions.

**Test.** `PlanTest.aJoinOfManyTablesIsNotPlannedForEachKey`.
