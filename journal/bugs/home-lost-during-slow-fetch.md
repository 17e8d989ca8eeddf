# At a slow backend, lookups fail just as their key's home or its route is lost

**Found by** independent, model-run checks of clients' requests under faults.

**Showed as** timeouts on healthy servers in the first second of the fault, with a 280 ms backend and a deadline of 500 ms.

**Cause.** The fetch that they were waiting for is lost, and a second cannot end in time.

**Open.** No fix is possible that keeps one fetch for the cell. A second fetch must begin within 170 ms. A home that dies at 200 ms looks until then the same as one that will
answer, and a cut route looks so until 280 ms. So every miss would have to be fetched twice. A deadline of over twice the backend's latency leaves time after a crash, and `pool: false` avoids both.

**Cost.** None.

**Test.** `SickHomeTest.lookupsAreServedWhenTheHomeCrashesDuringSlowFetches` and `lookupsAreServedWhenTheHomesRouteIsCutDuringSlowFetches` are expected to fail.

**Tried and taken back.** The asker fetched beside its home whenever the backend took over a fifth of the deadline. Both tests passed, and so did `FleetHomesTest.aCellWhoseFetchesTurnLateFailsNoneOfOthersFirstLookups`.
But with no fault, three servers made 9,956 fetches for 6,000 lookups. A backend that was already too slow got 68% more fetches, and a herd was fetched by every server. That is lasting harm to the very backends that set the tail, to save under a second's lookups in a rare fault.
