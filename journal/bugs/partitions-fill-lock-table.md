# Each fetch locked every partition

**Found by** an independent, model-run test of a shop's ordinary set-ups.

**Showed as** 6,006 locks for each fetch of a table with 2,000 partitions. Most lookups failed, and so did some of the app's own statements.

**Cause.** The key reached the query as a lateral column, so the planner could prune nothing.

**Fix.** The query is planned once with an example key, to count how many partitions that leaves. While a batch is less work that way,
it is sent as a `UNION ALL` with one branch for each key. Where the key prunes nothing, as in a table that is partitioned by date, one plan
serves all keys as before.

**Cost.** Planning for each key of such a batch, and two or three short transactions every 10 s on a busy connection.

**Test.** `PlanTest.onlyTheKeysPartitionsAreLocked`.
