# A ranking under WITH or ORDER BY is worked out for each key

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 240 of 240 lookups timing out, with pages of 40 keys. The query as written takes 30 ms.

**Cause.** By reading and timing: PostgreSQL does not merge such a query into the one around it, so the join with the keys stays a loop.

**Open.** It belongs to what is left of [joined-view-worked-out-per-key](joined-view-worked-out-per-key.md). Written as a plain subquery, the same ranking is worked out once.

**Test.** `PlanTest.aViewIsWorkedOutOnceInAQueryThatSorts` and `aViewIsWorkedOutOnceInAQueryThatHasAWithClause` are expected to fail.
