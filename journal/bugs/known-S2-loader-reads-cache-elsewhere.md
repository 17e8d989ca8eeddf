# A loader that read the cache on another thread built a value that stayed stale

**Found by** the project itself, as a known limit. An independent, model-run test of the Java API showed it on real processes.

**Showed as** 50 of 50 cards with the old price, 6 s after the write.

**Cause.** A lookup on a loader's own thread is refused, but one on another thread cannot be told from a page's. It may get a value that is up to 2 s old, and the feed then renewed what was built from that.

**Fix.** What the app's own code loads within 2 s of a key's naming, or of a reset, is not renewed, so it is fetched again once every cached value that it could have used has gone.

**Open.** Until then it is served, for up to 4 s after the write. Not all of that can be closed. A loader that reads its database and one that reads a cache in another process make the same
calls here. The second may read the old value at 1.99 s and return it at 2.01 s, so it passes the bound even if nothing is kept. With no feed, every load would be suspect.

**Tried and failed.** Each was measured with a loader that keeps the rule, and one key that was read 100 times a second and written once a second. None misses without them.

| attempt | lookups that missed |
| --- | --- |
| Keeping nothing for 2 s after a naming | 97% with a 20 ms loader, and ten times the loads. |
| Dating the value from before the oldest naming that it may lack | 25% with a 20 ms loader, and 49% with one of 200 ms. With five writes a second, 85%. |
| Serving the value for only as long as the longest deadline | None up to 200 ms, and 33% at 300 ms. At 600 ms, 92%, and 24% failed. |
| That, only while the backend's last fetch was quick | None, but [a slow key among quick ones failed](written-slow-key-fails-for-12s.md). |

**Cost.** A hot key of a loader is fetched twice for each change, not once. What is loaded in the 2 s after a reset is loaded again.

**Test.** `UnsettledValuesTest.aValueBuiltFromACachedOneOnAnotherThreadIsNotRenewed` and `SecondHandValuesTest`. `UnsettledValuesTest.aValueBuiltOnAnotherThreadIsNotServedPastTheBound` and
`SecondHandValuesTest.anOldCardIsNotServedPastTheBound` are expected to fail.
