# The dashboard and reports hid a breach by a second kind of page

**Found by** a model-run test of the dashboard.

**Showed as** A report said "0% of windows were over" and "checkout: within its goal", though checkout was over in 73% of windows. The live headline stayed calm too. A scenario with no kinds got a warning about an unlisted kind.

**Cause.** Headlines covered only the first kind, and a report's table of kinds covered only its last 5 s. A simulated controller was not told of the one kind that its servers had.

**Fix.** Both headlines name another kind's breach, and a report's table has the whole run's scores. The blame was [mended later](blame-ignores-other-kinds.md). A run of one kind still had a row from its last 5 s, which said "within its goal" under a red headline. It now has no row.

**Cost.** None.

**Test.** `DashboardTest.aFleetWithKindsOfPage` and `aReport`.
