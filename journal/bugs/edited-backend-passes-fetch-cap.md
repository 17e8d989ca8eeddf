# A backend that an edit opens anew gets twice `max_fetches`

**Found by** an independent, model-run record of clients' requests.

**Showed as** 24 keys from one server under `max_fetches: 12`, in 2 of 2 runs. A header was edited while a slow service held a full cap of keys. With no edit, no server passed 12 under any fault, so two earlier reports of 13 to 29 keys were not confirmed.

**Cause.** Each `Fetcher` has its own limit. A successor takes over the bars on the old keys, but not their places.

**Open.** No fix was built. If the old keys kept their places, an edit that moves a backend off a hung address would fail every miss until those keys' lifetimes ended. The cache cannot tell whether two sources reach one service.

**Test.** `SourceConcurrencyTest.aBackendThatIsOpenedAnewGetsNoMoreThanMaxFetches` is expected to fail.
