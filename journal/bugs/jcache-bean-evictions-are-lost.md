# Evictions through a JCache manager reached no annotated cache

**Found by** an independent, model-run test of the connectors and Spring apps.

**Showed.** 48 of 48 reads were stale.

**Cause.** The search for beans that hold an old manager knew only Spring's type.

**Fix.** It also covers a `javax.cache.CacheManager` that Spring Boot would have used.

**Cost.** While a bean holds one, every cache lasts under 2 s.

**Test.** `AppManagersTest.nothingLastsWhileABeanHoldsTheJCacheManager`.
