# A loader's slow key stalled other keys

**Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** Nothing was answered for 3 s. It was never released.

**Cause.** Reloads after each emptying waited for any load in their hash bin.

**Fix.** That of [the freeze](cache-loader-deadlocks-pool.md).

**Test.** `AppLoadersTest.theAppsOwnMissAsksTheLoaderOnce`.
