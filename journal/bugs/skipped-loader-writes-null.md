# The injected manager never calls a CacheLoader

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** Twenty orders that read a rate with `Cache.get` stored null, where Caffeine stores the loader's value.

**Cause.** `AppCaches.replace` gives a `CachePart`, which knows no loader.

**Fix.** A miss asks the app's own cache if that has a loader, for annotations too, as Spring does. [Its values are kept briefly](native-cache-goes-stale.md).
The twins: a `CacheLoader` bean and a `CacheManagerCustomizer` now apply to the caches that stand in for Spring Boot's, and a JCache that reads or writes through is not replaced at all.

**Weighed, not built.** Leaving a loading cache to the app would leave it stale on other instances. Storing the loader's value as tailblame's entry would need the loader itself, which Caffeine does not give out.

**Cost.** A loader's value is loaded again after 0.75 s. Such a JCache has no bound, since emptying or evicting from it could delete the app's rows.

**Test.** `AppLoadersTest.aMissAsksTheLoaderFirstAndItsValueLastsUnderTwoSeconds` and `aJCacheThatReadsThroughStillDoes`.
