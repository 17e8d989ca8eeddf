# Counting a native cache's keys cleared every instance

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** With no write, another instance loaded one key 8 times in 12 s.

**Cause.** Asking for a view of the map counted as an eviction.

**Fix.** Views are watched too, and sizes and lookups clear nothing. Going through the keys still clears the cache, and is logged, since the app may be choosing keys to evict and would find none.

**Cost.** None.

**Test.** `OldManagerTest.caffeinesNativeCacheMayBeCountedAndEvictedFrom`.
