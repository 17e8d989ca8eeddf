# A cache that was taken in a constructor got no evictions

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** 39 of 39 later reads were old.

**Cause.** The bean kept the cache that a stand-in later displaced.

**Fix.** The displaced cache gets this instance's evictions, and is emptied twice a second for the sake of others'.

**Cost.** Entries that are read through it last half a second.

**Test.** `OldManagerTest.aCacheThatWasTakenBeforeTheStartGetsEvictionsAndKeepsNothingForLong`.
