# A loading cache whose manager is named has no bound

**Open. Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** Another instance was still stale after 8 s.

**Cause.** A loading cache gets no stand-in, since code that looks it up relies on its loader.

**Fix.** None. Emptying such a cache [froze apps](cache-loader-deadlocks-pool.md).

**Test.** `AppLoadersTest.aLoadingCacheWhoseManagerIsNamedLastsUnderTwoSeconds`, expected to fail.
