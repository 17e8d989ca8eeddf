# An instance with caching off dropped its evictions

**Found by** a model-run test of plain Spring apps.

**Showed.** 81 of 81 reads on a caching instance were old.

**Cause.** The app was given Spring's `NoOpCache`.

**Fix.** It gets an `AnnouncingCache`, which stores nothing and announces each eviction, put and clear.

**Cost.** None.

**Test.** `AnnouncementsTest.anInstanceWithCachingOffAnnouncesItsChangesByHandButNotItsLoads`.
