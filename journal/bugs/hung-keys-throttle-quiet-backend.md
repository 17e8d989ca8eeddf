# A few hung keys throttled a backend that nearly always hits

**Found by** an independent, model-run test of the controllers. It was never released.

**Showed as** 26 to 36 of 225 pages of good keys failing, under a budget of less than one fetch.

**Cause.** With no other misses, the hung keys looked like [a queue that outlasts every fetch](deep-overload-gets-no-budget.md). The trial budget was sized by
their few lookups, and they used it up.

**Fix.** A trial has room for the most that the backend is known to have served, if that is more.

**Cost.** A trial drains a queue only if the backend still manages about a fourteenth of that. A controller that has never seen it busy sizes the trial as before.

**Test.** `OverloadOrFaultTest.aFewHungKeysAtABackendThatAlwaysHitsLeaveRoomForNewKeys`.
