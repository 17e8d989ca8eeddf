# An expiry that the app set in Java became 10 minutes

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** With an expiry of 3 s, 47 of 47 reads gave an ended offer, up to 12 s later.

**Cause.** Only the spec in the properties was read.

**Fix.** Renewals end by the `expireAfterWrite` of the replaced cache, unless `time-to-live` is set. Other kinds of expiry are not read.

**Cost.** Such caches load as often as they did with Caffeine.

**Test.** `AppSetupsTest.noEntryOutlivesTheExpiryOfTheAppsOwnManager`.
