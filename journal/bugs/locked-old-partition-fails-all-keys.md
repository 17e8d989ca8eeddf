# A lock on the oldest partition failed the keys of every other

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 30 of 30 lookups in the newest partition timing out. [The fix for locked partitions](partitions-fill-lock-table.md) caused it.

**Cause.** To see how much one key prunes, the query was planned for the made-up key 1, which locks that key's partition.

**Fix.** It is planned for a key of the first batch that needs the answer.

**Cost.** None. A batch that is large enough to be planned as one still locks every partition.

**Test.** `PlanTest.onlyTheKeysPartitionsAreLocked`.
