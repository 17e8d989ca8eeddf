# The injected manager never calls a CacheLoader

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** Twenty orders that read a rate with `Cache.get` stored null, where Caffeine stores the loader's value.

**Cause.** `AppCaches.replace` gives a `CachePart`, which knows no loader.

**Fix.** None has been tried, and there is no test yet. A loading cache that no annotation names could stay the app's own.
