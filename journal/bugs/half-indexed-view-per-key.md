# A view that an index narrowed only in part was worked out for each key

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 240 of 240 lookups timing out, in pages of 40 keys, on a view that groups brands with their products and has no index on the foreign key. So did a view whose key comes second in its index.

**Cause.** A [fix for grown views](grown-view-scanned-for-good.md) ruled out the join if any index below a grouping was searched for the key, whatever else was read.

**Fix.** Costs decide again for every plan that shows a subquery, as they did before. Any other is spared the join only if it reads no table in full. No lookup failed.

**Cost.** Part of that fix is undone.

**Test.** `PlanTest.aViewThatNoKeyNarrowsIsWorkedOutOnceForALargeBatch` and `aViewWhoseKeyComesSecondInItsIndexIsJoined`.
