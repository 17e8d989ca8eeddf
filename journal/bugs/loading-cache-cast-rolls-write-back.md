# With a CacheLoader, a cast of the cache failed the write

**Found by** an independent, model-run test of the later Spring fixes.

**Showed.** 20 of 20 writes threw `ClassCastException`, as in 0.7.0.

**Cause.** A loading cache was not imitated.

**Fix.** The injected manager imitates it. It still gets no stand-in, since code that looks it up relies on its loader.

**Cost.** So such a cache lasts under 2 s, where 0.7.0 renewed it.

**Test.** `OldManagerTest.aLoadingCacheMayBeCastAndEvictedFrom`.
