# An eviction by prefix through Caffeine's map rolled a write back

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** A `ClassCastException`, in 0.7.0 too.

**Cause.** The injected manager gave tailblame's own class.

**Fix.** It gives a subclass of the cache that the app would have had, even if the app has no manager bean.

**Cost.** Such an eviction clears the whole cache.

**Test.** `OldManagerTest.caffeinesNativeCacheMayBeCountedAndEvictedFrom`.
