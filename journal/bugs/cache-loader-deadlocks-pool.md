# An app with a CacheLoader froze

**Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** Under plain load, all 40 clients hung for 30 s and failed. It was never released.

**Cause.** To bound a loader's values, its cache was emptied every 0.75 s. A reload held Caffeine's lock and waited for a connection, while the transactions that had every connection waited for that lock.

**Fix.** The emptying is undone. The cost is that [those values have no bound](native-cache-goes-stale.md).

**Test.** `AppLoadersTest.theAppsOwnMissAsksTheLoaderOnce`.
