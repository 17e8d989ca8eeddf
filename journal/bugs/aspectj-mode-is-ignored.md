# In AspectJ mode the app silently kept its own caches

**Found by** an independent, model-run test of the cache annotations, as a lead.

**Showed.** With `@EnableCaching(mode = ASPECTJ)`, the app started with no word, and tailblame served nothing. With only its transactions in that mode, caches were renewed.

**Cause.** The starter looked for Spring's cache advisor, which that mode lacks. And a woven transaction begins and commits behind all advice, so it cannot carry its evictions.

**Fix.** The first set-up stops at its start, and names the cure. In the second, a cache lasts under 2 s unless it has `watch`.

**Cost.** Such an app must change its mode, or turn the starter's caches off. The tests use AspectJ's configuration, but no weaver.

**Test.** `CacheableSetupTest.annotationsThatAspectJWeavesAreRefused` and `AppSetupsTest.nothingLastsIfAspectJBeginsTheTransactions`.
