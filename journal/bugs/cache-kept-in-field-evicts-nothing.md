# An eviction through a field went unheard

**Found by** a model-run test of plain Spring apps.

**Showed.** Every read was old after an eviction through the manager that a configuration class had kept.

**Cause.** The field had the manager behind the front, whose own caches were never filled.

**Fix.** The manager's own `CaffeineCache` or `ConcurrentMapCache` is given tailblame's store too, so it no longer matters which object the app holds. Nothing can hear a native Caffeine cache, so `HeldStores` looks for those in fields, and such a cache does not last. A marker entry would show a clear, but not the eviction of one key.

**Cost.** It sets a final field of Spring's by reflection. A native cache that only a static field of some unrelated class holds is not found.

**Test.** `AnnouncementsTest.anEvictionThroughTheManagerThatAFieldKeptIsAnnounced`, and `PlainManagersTest.aCacheWhoseValuesMayEndUnheardHitsButDoesNotLast`.
