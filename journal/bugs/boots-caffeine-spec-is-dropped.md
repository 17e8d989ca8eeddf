# A loader's values lost the app's expiry and size limit

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 55 of 55 reads were stale, and a heap of 200 MB ran out.

**Cause.** The stand-in for Spring Boot's manager took no spec. That was hidden while the starter emptied native caches.

**Fix.** It takes the spec, a `CaffeineSpec` bean and a `Caffeine` bean.

**Cost.** None.

**Test.** `AppLoadersTest.theAppsLimitsApplyToWhatCaffeineKeepsItself`.
