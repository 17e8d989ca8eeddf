# A full store declines a part that was left out

Open.

**Found by** the audit's `PART_FILLED`, in every run of `hubs,kinds` since [0.9.0](../audit-of-0.9.0.md), and never in `kinds` alone.

**Showed as** 6 and 8 of 24 pages that went without a part again, 0.5 s after a page had left that part out and its fetch had succeeded.

**Cause.** `hubs` leaves the caches full of smaller values that are in use. A store declines a new value that is worth less than all that it would evict, and a large value that has been read once is worth little. So neither the key's home nor the page's server keeps it. In a run with extra prints, each of the nine keys was fetched a second time by the server that had fetched it first, and the servers counted seven fetches as due to eviction. Five of the nine were the same keys as in the run before.

[An earlier fix](left-out-part-is-left-out-again.md) made sure that such a value is offered to the store. It does not make the store take it.

**Not tried.** A write that the store must take. Every key of a slow optional backend is left out, so that backend's coldest keys would then displace the other backends' hot ones. That needs a limit and measurements. As it is, the store remembers a declined key, and each further read raises its worth.

**Test.** `PageKindsTest.aServerThatIsFullOfSmallValuesInUseKeepsALargePartThatWasLeftOut`, which is expected to fail. It passes if the part is small.
