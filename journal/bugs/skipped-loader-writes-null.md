# The injected manager never calls a CacheLoader

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** Twenty orders that read a rate with `Cache.get` stored null, where Caffeine stores the loader's value.

**Cause.** `AppCaches.replace` gives a `CachePart`, which knows no loader.

**Fix.** A miss of the app's own code asks the app's cache, if that has a loader. An annotation runs its method, as in 0.7.0.
The twins: a `CacheLoader` bean and a `CacheManagerCustomizer` now apply to the caches that stand in for Spring Boot's, and a JCache that reads or writes through is not replaced at all.

**Cost.** [A loader's values have no bound](native-cache-goes-stale.md), as with Caffeine, and the log says so. Nor has such a JCache, since evicting from it could delete the app's rows.

**Test.** `AppLoadersTest.theAppsOwnMissAsksTheLoaderOnce` and `aJCacheThatReadsThroughStillDoes`.
