# An eviction that named the app's old manager was lost

**Found by** an independent, model-run test of the Spring, HTTP and gRPC fixes.

**Showed.** After `@CacheEvict(cacheManager = "old")`, a plain `@Cacheable` gave the old value. So did the reverse pair, and an eviction through a manager that is looked up.

**Cause.** What had been one cache became two: tailblame's, and the one still in the old manager.

**Fix.** tailblame's cache is put in the old manager's map, as a subclass of the cache that was there, so that casts work. Any change to its native Caffeine cache evicts everything. A cache that cannot be replaced lasts under 2 s, as do all caches while a bean holds that manager, since it may have taken the cache earlier.

**Cost.** It reads private fields of Spring's managers. If those go, entries last under 2 s.

**Test.** `AppManagersTest.annotationsThatNameTheOldManagerShareEvictionsWithThoseThatDoNot` and `evictionsThroughAnOldManagerThatIsLookedUpReachOtherInstances`.
