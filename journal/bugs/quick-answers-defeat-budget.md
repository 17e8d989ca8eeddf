# Keys that skipped a backend's queue defeated its budget

**Found by** an independent, model-run test of the fixes to the controllers.

**Showed as** 88% of lookups failing where the excess was 68%, when one key in ten was answered at once.

**Cause.** One prompt answer lifted the server's limit altogether, so each let the whole backlog flood the backend.

**Fix.** Each prompt answer in a row allows one fetch in flight. A backend that has recovered still lifts the limit within a few round trips.

**Cost.** Those few round trips, of under 5 ms each by default.

**Test.** `OverloadOrFaultTest.aQueueThatSomeKeysSkipFailsOnlyItsExcess`.
