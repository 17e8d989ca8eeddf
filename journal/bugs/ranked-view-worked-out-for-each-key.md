# A view that ranks its whole table was worked out again for each key

**Found by** a model-run test of window, `UNION` and `security_barrier` views. It was never released.

**Showed as** 150 of 150 lookups timing out, with `rank()` over 20,000 rows. The query as written takes under 40 ms, and a page took 0.5.0
about 180 ms.

**Cause.** The [fix for grouped views](grouped-view-scans-table.md) runs the query anew for each key. PostgreSQL cannot push a key below
such a window, a `LIMIT` or an `EXCEPT`, so each run did all of that work.

**Fix.** If the plan for one key has a subquery, both forms are planned for the first batch of several keys, and a join is used if
[one key alone costs about as much](grouped-view-scans-table-again.md).

**Cost.** For such queries, one more round trip on each connection every 10 s, and [for each batch that is joined](grown-view-scanned-for-good.md).

**Test.** `PlanTest.aViewThatNoKeyNarrowsIsWorkedOutOnceForTheBatch`.
