# The backend that slowed a second kind of page had 0% of the blame

**Found by** a model-run test of the dashboard.

**Showed as** 0% in the chart and the table, under a headline that blamed that backend.

**Cause.** Both showed only the first kind's blame.

**Fix.** While only another vital kind raises an alarm, the chart, the table and `status` show that kind's blame, and say whose it is. A report's blame covers every vital kind's breaches, and a long report keeps those frames.

**Cost.** If the first kind is over its goal too, the other kind's culprit is only in its notice.

**Test.** "the backend that only another kind waits for has the blame" and "the blame covers another kind's breach" in `dashboard.mjs`.
