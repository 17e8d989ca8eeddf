# A CachingConfigurer silently kept Caffeine

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 80 of 80 reads after another instance's write were old.

**Cause.** Spring prefers a configurer's manager to a primary bean.

**Fix.** The interceptor's resolver is replaced. A configurer's resolver still chooses the cache. Taking only that cache's name [merged tenants](resolver-tenants-share-cache.md).

**Cost.** None.

**Test.** `AppSetupsTest.aCachingConfigurersManagerIsReplaced`.
