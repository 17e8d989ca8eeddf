# A cast of the native map rolled writes back

**Found by** a model-run test of plain Spring apps.

**Showed.** 0 of 20 writes that cast `getNativeCache()` to `ConcurrentHashMap` were saved.

**Cause.** The served store was no such subclass. [It once had been](map-eviction-is-silently-lost.md), and the test went with the old design.

**Fix.** `MapStore` is one, and passes each call on.

**Cost.** Any call of its `keySet()` clears the cache, since the JDK's view is final.

**Test.** `AnnouncementsTest.aNativeMapMayBeCastToItsClassToEvictByPrefix`.
