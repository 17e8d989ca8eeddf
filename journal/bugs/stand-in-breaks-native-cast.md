# A cast of a stand-in's native cache rolled a write back

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** A `ClassCastException`, in a transaction that committed with 0.7.0.

**Cause.** The bridge method `Object getNativeCache()` went to tailblame's cache, as the interface's other methods do.

**Fix.** That method stays with the superclass.

**Cost.** None.

**Test.** `OldManagerTest.caffeinesNativeCacheMayBeCountedAndEvictedFrom`.
