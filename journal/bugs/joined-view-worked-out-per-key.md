# A grouped view that was joined on another column was worked out for each key

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 180 of 180 lookups timing out, in pages of 30 products that were each joined to their brand's rating. The query as written takes 50 ms.

**Cause.** A [join was considered](ranked-view-worked-out-for-each-key.md) only if the plan showed a subquery. PostgreSQL leaves out one that has no filter of its own, as is the case when no key reaches it.

**Fix.** It is considered for any plan with a grouping, a window, a set operation or a limit, unless indexes narrow each of those to the key. No lookup failed, and a page took about 55 ms.

**Open.** Such a view is still worked out for each key if the query around it groups, sorts or limits its own rows, has a `WITH` clause, or takes its keys by a subquery, since PostgreSQL cannot make a join of that. Running the query once for all keys would let [a value depend on its batch](../postgres-proof.md). By the code, the same holds for a batch that is [planned key by key](partitions-fill-lock-table.md), which was not run.

**Tried and undone.** [The patch](../shared-views.patch) puts `WITH ranked AS MATERIALIZED (TABLE ranked)` around such a query, so that a batch of 40 keys works the view out once. A model-run test then found that it gave wrong values. A query that calls `set_config` for each key, over a view with row security, gave every key the first key's total, and `pg_typeof` of a row changed.
It also works out every column of every row, so a ranking with a costly column that the query never reads went from 60 ms to a timeout on every page.

**Cost.** For such queries, one more round trip for each batch that is joined, and otherwise on each connection every 10 s.

**Test.** `PlanTest.aViewThatNoKeyNarrowsIsWorkedOutOnceForALargeBatch`. The open part is `aViewIsWorkedOutOnceInAQueryThatGroups`, `aViewIsWorkedOutOnceInAQueryThatSorts` and `aViewIsWorkedOutOnceInAQueryThatHasAWithClause`, expected to fail.
