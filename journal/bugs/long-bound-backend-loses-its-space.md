# A backend with no feed loses space once in each `max_staleness`

**Found by** an independent, model-run test of the allocator. It fell from 61% of the cache to 30%.

**Cause.** All sampled keys expire together.

**Fix.** Each sampled key, and each entry of the shadow cache, keeps the time at which its value arrived, and expires by its own age.

**Tests.** `RecorderTest.aValueIsWorthItsSpaceUntilItsOwnBoundHasPassed` and `ShadowCacheTest.aValueExpiresThereByItsOwnAge`.

**Cost.** Each measurement of a backend with no feed reads its two samples, of up to 8,192 slots each.
