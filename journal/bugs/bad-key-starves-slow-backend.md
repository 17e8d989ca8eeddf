# One key with an error got a healthy, slow backend throttled

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** about half of all pages timing out on other keys, at a flat 200 ms backend.

**Cause.** The controller took every failed fetch and lookup for overload, and never undid a cut while any failed.

**Fix.** Servers count apart the failures that say nothing about load: a key's error, an unreached backend, a refused key and their own shedding. The budget and the latency model leave those out. A cut that costs throughput, and lessens neither latency nor refusals, is undone.

**Cost.** A backend that answers overload with plain errors, such as 500, gets a budget only once lookups time out. One that always answers 503 for some keys can still be cut for some seconds.

**Test.** `FetchBudgetControllerTest.errorsOfSomeKeysAtASlowBackendStartNothing`, `refusalsThatNoCutWouldLessenStartNothing` and `EngineTroubleTest.onlyFailuresThatShowLoadAreReportedAsSuch`.
