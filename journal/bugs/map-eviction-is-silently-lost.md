# Removing keys from a ConcurrentMapCache's map evicted nothing

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** 37 of 37 later reads were old.

**Cause.** Only Caffeine's native cache was watched, since a proxy of the map's interface would fail a cast to its class.

**Fix.** The map is a watched subclass of `ConcurrentHashMap`.

**Cost.** Even counting its `keySet` clears the cache, since that class cannot be proxied.

**Test.** `OldManagerTest.aNativeMapMayBeEvictedFrom`.
