# A grouped view was worked out in full again, for large pages

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 120 of 120 pages of 40 keys timing out, on a view that groups 2 million indexed rows.

**Cause.** The [fix for ranking views](ranked-view-worked-out-for-each-key.md) took the form that the planner found cheaper. With 25 keys it
preferred a scan of 341 ms to index scans of 36 ms.

**Fix.** The join is used only if one key alone costs at least half of it, which means that the key narrows nothing. That rule was [refined](ranked-view-large-page-fails.md).

**Cost.** None.

**Test.** `PlanTest.aGroupedViewIsWorkedOutOnlyForTheKeysOfALargeBatch`.
