# A loader that read the cache on another thread built a value that stayed stale

**Found by** the project itself, as a known limit. An independent, model-run test of the Java API showed it on real processes.

**Showed as** 50 of 50 cards with the old price, 6 s after the write.

**Cause.** A lookup on a loader's own thread is refused, but one on another thread cannot be told from a page's. It may get a value that is up to 2 s old, and the feed then renewed what was built from that.

**Fix.** What the app's own code loads within 2 s of a key's naming is not renewed, so it is fetched again once every cached value that it could have used has gone.

**Open.** Until then it is served, for up to 4 s after the write. Closing that needs every changed key of every loader to go uncached for 2 s, since the cache cannot tell which loaders do this. That has not been tried: it would send all of a hot key's lookups to its backend after each write.

**Cost.** A hot key of a loader is fetched twice for each change, not once.

**Test.** `UnsettledValuesTest.aValueBuiltFromACachedOneOnAnotherThreadIsNotRenewed`. `norIsItServedPastTheBound` is expected to fail.
