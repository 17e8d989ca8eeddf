# A put after a get left a loader's old value

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** After 6 sales from a stock of 100, the database had 99 and the app showed 100.

**Cause.** The put was taken for the end of a load, so the app's loading cache never heard of it. That was hidden while the starter emptied native caches.

**Fix.** The app's own put always evicts the loader's value.

**Cost.** One more load.

**Test.** `AppLoadersTest.aPutThatFollowsAGetEndsTheLoadersValue`.
