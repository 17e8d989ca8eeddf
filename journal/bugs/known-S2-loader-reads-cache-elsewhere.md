# A loader that read the cache on another thread built a value that stayed stale

**Found by** the project itself, as a known limit. An independent, model-run test of the Java API showed it on real processes.

**Showed as** 50 of 50 cards with the old price, 6 s after the write.

**Cause.** A lookup on a loader's own thread is refused, but one on another thread cannot be told from a page's. It may get a value that is up to 2 s old, and the feed then renewed what was built from that.

**Fix.** What the app's own code loads within 2 s of a key's naming, or of a reset, is not renewed. It is also a hit for only as long as the
longest deadline, 500 ms by default. A value that it could have used had that long left to live, so neither is a hit after the 2 s. A hot key is refreshed after 250 ms, and so stays a hit.

**Open.** An old value built this way can still be served for up to 4 s if the loader has no feed, takes over half its deadline or has a queue. It can also pass the bound while
its page waits for another lookup, or if it was built from another such value. Not all of that can be closed. A loader that reads its database and one that reads a cache in another process make the same
calls here. The second may read the old value at 1.99 s and return it at 2.01 s, so it passes the bound even if nothing is kept. With no feed, every load would be suspect.

**Tried and failed.** Each was measured with a loader that keeps the rule, and one key that was read 100 times a second and written once a second. None missed before, or with the fix.

| attempt | lookups that missed |
| --- | --- |
| Keeping nothing for 2 s after a naming | 97% with a 20 ms loader, and ten times the loads. |
| Dating the value from before the oldest naming that it may lack | 25% with a 20 ms loader, and 49% with one of 200 ms. With five writes a second, 85%. |
| The short life for slow loaders too | 33% at 300 ms. At 600 ms, 92%, and 24% failed. |

**Cost.** For 2 s after its change, a key that is read less than twice a second misses where it would have hit: 13 of 15 times, for one that changed each second. If no
deadline is over 100 ms, a fifth of a hot key's lookups then wait for a load. What is loaded in the 2 s after a reset is loaded again.

**Test.** `SecondHandValuesTest` and `UnsettledValuesTest.norIsItServedPastTheBound`. `SecondHandValuesTest.norWhenItsLoaderIsSlow` and `norWithNoFeed` are expected to fail.
