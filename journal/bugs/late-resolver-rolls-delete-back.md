# Asking the app's resolver again lost its deletes

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** A `CacheResolver` asked a transactional service about the row that the method deleted. All 20 deletes failed. In an inner transaction under JPA, all 20 were confirmed and lost.

**Cause.** The starter resolved the caches again in the middle of the method and after it. The service threw, which doomed the transaction that it had joined.

**Fix.** The caches are resolved before the method, as Spring does.

**Test.** `LateEvictionsTest.theAppsResolverIsAskedOnlyBeforeTheMethod`.

**Cost.** None.
