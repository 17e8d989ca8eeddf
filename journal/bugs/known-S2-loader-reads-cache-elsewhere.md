# A loader that read the cache on another thread built a value that stayed stale

**Found by** the project itself, as a known limit. An independent, model-run test of the Java API showed it on real processes.

**Showed as** 50 of 50 cards with the old price, 6 s after the write.

**Cause.** A lookup on a loader's own thread is refused, but one on another thread cannot be told from a page's. It may get a value that is up to 2 s old, and the feed then renewed what was built from that.

**Fix.** What the app's own code loads within 2 s of a key's naming is not renewed, so it is fetched again once every cached value that it could have used has gone.

**Open.** Until then it is served, for up to 4 s after the write. Part of that cannot be closed. A loader that reads its database and one that reads a cache in another process make the same
calls here. The second may read the old value at 1.99 s and return it at 2.01 s, so it passes the bound even if nothing is kept. Only failing every load that ends near then would prevent it, for all loaders.

**Tried and failed.** Keeping nothing that a loader gives within 2 s of its key's naming. An earlier form of the open test then passed. But for an ordinary 20 ms loader, with a hot key that was written once a second, 975 of 1,000 lookups
missed where none had, and loads went from 47 to 449. `append` would do that for 12 s after each write. It was not kept, since it takes the cache away from every loader that keeps the rule.
Keeping such values for only 500 ms would narrow the gap more cheaply, and was not built.

**Cost.** A hot key of a loader is fetched twice for each change, not once.

**Test.** `UnsettledValuesTest.aValueBuiltFromACachedOneOnAnotherThreadIsNotRenewed`. `norIsItServedPastTheBound` is expected to fail.
