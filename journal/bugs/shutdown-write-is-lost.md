# Writes failed while a Spring app stopped

**Found by** an independent, model-run test of the cache annotations.

**Showed.** An app that flushed 50 sales in `@PreDestroy` saved 1.

**Cause.** Spring closed the evictions' own pool first, and the failed insert was thrown into the app's flush.

**Fix.** Evictions outside a transaction go to a queue on the app's pool, which never throws. Annotated beans stop before the manager.

**Cost.** A stop waits up to 2 s for the queue.

**Test.** `AppSetupsTest.writesAsTheAppStopsAreSavedAndEvicted`.
