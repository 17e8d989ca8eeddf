# A grouped view that was joined on another column was worked out for each key

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 180 of 180 lookups timing out, in pages of 30 products that were each joined to their brand's rating. The query as written takes 50 ms.

**Cause.** A [join was considered](ranked-view-worked-out-for-each-key.md) only if the plan showed a subquery. PostgreSQL leaves out one that has no filter of its own, as is the case when no key reaches it.

**Fix.** It is considered for any plan with a grouping, a window, a set operation or a limit, unless indexes narrow each of those to the key. No lookup failed, and a page took about 55 ms.

**Second fix.** PostgreSQL can make no join of a query that groups, sorts or limits its own rows, has a `WITH` clause, or takes its keys by a subquery. Running such a query once for all keys would let [a value depend on its batch](../postgres-proof.md). So it still runs for each key, but `SharedViews` puts `WITH ranked AS MATERIALIZED (TABLE ranked)` around it, which takes the view's name. In the tests, a batch of 40 keys works the view out once, and not 40 times.

That is tried only if some grouping in the plan has nothing to do with the key, and kept for each view that saves a fifth of the planner's cost. A wrong guess: the planner's cost was taken to show whether it had made a join. With keys from a subquery it expects a loop to reuse its sort, so the plan's shape is now read too.

Each key still searches the view's rows. Every column of the view is worked out, and if an unread one raises an error, the batch runs again key by key. Choosing takes up to two more round trips on each connection every 10 s.

**Open.** A view that is named with its schema, or a ranking that is written in the query itself, has no name to take. By the code, a batch that is [planned key by key](partitions-fill-lock-table.md) is not helped either, which was not run.

**Cost.** For such queries, one more round trip for each batch that is joined, and otherwise on each connection every 10 s.

**Test.** `PlanTest.aViewThatNoKeyNarrowsIsWorkedOutOnceForALargeBatch`. The second fix has the tests from `aViewIsWorkedOutOnceInAQueryThatGroups` to `sharingAViewChangesNoValue`. `aViewThatIsNamedWithItsSchemaIsWorkedOutOnceInAQueryThatSorts` is expected to fail.
