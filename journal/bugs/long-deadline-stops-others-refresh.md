# One backend's long deadline stopped the others' refreshes

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** a third of pages over the goal, at a backend with no feed whose settings had not changed.

**Cause.** Entries last until the lease less the longest deadline of any backend, but refreshes were timed by the backend's own.

**Fix.** Both use the same age.

**Cost.** Such backends are refreshed more often.

**Test.** `SlowBackendTest.anotherBackendsLongDeadlineDoesNotStopRefreshes`.
