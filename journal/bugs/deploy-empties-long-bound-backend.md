# A deploy empties a backend that has a longer bound and no feed

**Found by** an independent, model-run test of the core under faults. With `max_staleness: 1h` and no feed, a rolling restart cost 1,000 of 1,000 hot keys a fetch.

**Cause.** `Rebalancer` hands over only backends with a feed, and a pull is answered only with an entry that a feed renews.

**Fix.** A backend with a longer bound is moved too. Its pulls take any entry that is within the bound and has not been dropped, and the entry keeps its age.

**Cost.** Those entries add to a handover's traffic.

**Test.** `DeployTest.aBackendWithALongerBoundAndNoFeedIsHandedOver`.
