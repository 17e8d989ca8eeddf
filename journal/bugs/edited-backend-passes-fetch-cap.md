# A backend that an edit opens anew gets twice `max_fetches`

**Found by** an independent, model-run record of clients' requests.

**Showed as** 24 keys from one server under `max_fetches: 12`, in 2 of 2 runs. A header was edited while a slow service held a full cap of keys. With no edit, no server passed 12 under any fault, so two earlier reports of 13 to 29 keys were not confirmed.

**Cause.** Each `Fetcher` has its own limit. A successor takes over the bars on the old keys, but not their places.

**Fix.** The cap belongs to the backend's name. Each key that the old source has in flight or in its queue takes a place at its successor, until it is answered, given up or past its lifetime. The two fetchers have separate locks, so a shared count could have been passed by both at once. Counting the old queue ahead of time needs no such count.

**A twin.** If two edits came together and the first shortened the deadline, the middle fetcher closed first, and freed keys that the oldest still had at the backend. It now passes their ends on.

**Cost.** An edit that moves a backend off a hung address, with the cap full, fails misses until the old fetches' lifetimes end: up to 2.25 s more by default. The cache cannot tell whether two sources reach one service.

**Tests.** `SourceConcurrencyTest`, from `aBackendThatIsOpenedAnewGetsNoMoreThanMaxFetches` to `twoEditsThatShortenTheDeadlineGiveNoKeyASecondFetch`.
