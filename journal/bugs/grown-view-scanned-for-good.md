# Pages failed after a grouped view's table had grown

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector, as a lead. It was never released.

**Showed as** 4 of 80 pages failing just after a table grew from 100 rows to 2 million, and 80 of 80 if it had yet to be analyzed.

**Cause.** A connection kept its [choice of a join](ranked-view-worked-out-for-each-key.md) for 10 s, and a join suits a tiny table. With the tiny table's statistics, each key seemed to match a fifth of the large one, so the join was chosen again.

**Fix.** A join is decided afresh for each batch. It is never chosen if the plan for each key looks that key up in an index below every grouping. Both cases gave 0 of 80.

**Cost.** One more round trip for each batch that is joined. That includes a tiny table's view.

**Test.** `PlanTest.aGroupedViewIsNotScannedOnceItsTableHasGrown`, with and without `ANALYZE`.
