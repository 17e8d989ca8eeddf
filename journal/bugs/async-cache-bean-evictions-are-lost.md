# Evictions through an AsyncCache bean reached nothing

**Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** A value was still old after 8 s.

**Cause.** Only the cache and its synchronous view were looked for among the beans.

**Fix.** The async cache is too. Such a cache lasts under 2 s.

**Test.** `AppManagersTest.aCacheWhoseAsyncCacheIsABeanDoesNotLast`.
