# Listing a native cache deleted the puts that existed nowhere else

**Found by** a model-run test of plain Spring apps, before the release. In 0.9.0 those puts were [lost anyway](put-beside-cacheable-is-lost.md).

**Showed.** After an admin page had walked Caffeine's `asMap()`, 0 of 20 login codes were accepted. The page listed none.

**Cause.** Going through a served cache's keys is taken for an eviction of them all. That also cleared the app's own store, which holds the only copy of such puts. `getAllPresent` and `getAll` did not look there either.

**Fix.** In a cache with no source, every view goes through the app's own store, and removes only what the app removes. Loaded values are still evicted.

**Test.** `PutsTest.valuesThatExistNowhereElseCanBeListedAndPickedOutForRemoval` and `soCanThoseOfAPlainMap`.
