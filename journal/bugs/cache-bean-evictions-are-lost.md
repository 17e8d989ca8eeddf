# Evictions through a Cache bean reached nothing

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** 38 of 38 later reads were old, in 0.7.0 too.

**Cause.** Only holders of a manager were looked for.

**Fix.** A cache is not renewed if it, or its native cache, is a bean. At first that held only if another bean was given it, which missed a bean that is looked up.

**Cost.** Such a cache lasts under 2 s, even if only its manager uses the bean.

**Test.** `AppManagersTest.aCacheWhoseOwnEvictionsCannotBeHeardDoesNotLast` and `anEvictionThroughACacheBeanThatIsLookedUpEndsTheValue`.
