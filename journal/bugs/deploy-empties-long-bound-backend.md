# A deploy empties a backend that has a longer bound and no feed

**Found by** an independent, model-run test of the core under faults. With `max_staleness: 1h` and no feed, a rolling restart cost 1,000 of 1,000 hot keys a fetch.

**Cause.** `Rebalancer` hands over only backends with a feed, and a pull is answered only with an entry that a feed renews.

**Open.** No fix has been tried. The test is `DeployTest.aBackendWithALongerBoundAndNoFeedIsHandedOver`.
