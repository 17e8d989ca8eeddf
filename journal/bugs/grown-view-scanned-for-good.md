# Pages fail briefly after a grouped view's table has grown

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector, as a lead. It was never released.

**Showed as** 5 of 80 pages failing, in each of two runs, just after a table grew from 100 rows to 2 million. None failed before the
[fix for ranking views](ranked-view-worked-out-for-each-key.md), or when the first page came after the load. Despite the name, it does not last.

**Cause.** Not traced. A connection keeps its choice of a join for 10 s, and a join suits a tiny table.

**Open.** No fix has been tried.

**Test.** None yet.
