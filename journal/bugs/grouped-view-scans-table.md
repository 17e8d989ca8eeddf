# A query on a grouped view scanned its whole table

**Found by** an independent, model-run test of a shop's ordinary set-ups.

**Showed as** 20 of 20 lookups timing out, where the query as written takes a millisecond.

**Cause.** The planner flattened our lateral subquery, which made the key's test a join. A join is not pushed below a grouping.

**Fix.** `OFFSET 0` keeps the subquery whole.

**Cost.** None measured.

**Test.** `PlanTest.aViewIsWorkedOutOnlyForTheKeys`, with `GROUP BY`, `DISTINCT ON`, a window and `UNION`.
