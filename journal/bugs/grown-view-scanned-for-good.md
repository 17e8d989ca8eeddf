# Pages failed after a grouped view's table had grown

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector, as a lead. It was never released.

**Showed as** 4 of 80 pages failing just after a table grew from 100 rows to 2 million, and 80 of 80 if it had yet to be analyzed.

**Cause.** A connection kept its [choice of a join](ranked-view-worked-out-for-each-key.md) for 10 s, and a join suits a tiny table. With the tiny table's statistics, each key seemed to match a fifth of the large one, so the join was chosen again.

**Fix.** A join is decided afresh for each batch. No page failed in either case.

**Open.** Until the table is analyzed, a query that works on the view's value still joins, and so reads the whole table. Pages took 314 ms, against 7. A larger table would fail them.

**Tried and failed.** Never joining if an index on the key is used below every grouping. That [failed pages of other views](half-indexed-view-per-key.md).

**Cost.** One more round trip for each batch that is joined. That includes a tiny table's view.

**Test.** `PlanTest.aGroupedViewIsNotScannedOnceItsTableHasGrown`. The open part is `aGroupedViewWhoseValueIsWorkedOnIsNotScannedBeforeItsTableIsAnalyzed`, expected to fail.
