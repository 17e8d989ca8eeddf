# After a scan of millions of absent keys, a backend with few real keys loses all its space

**Found by** an independent, model-run test of the allocator. Its hits fell from 100% to 0.

**Cause.** The scan thins `KeySample`, which widens only when sampled keys fill bytes.

**Fix.** The sample ages by all that arrives, sampled or not, and an absent key counts for its entry's overhead. The controller caps no backend whose sample has none of its hot keys.

A twin showed in the new test: the scan ruled the backend's usual traffic for hours, so its real traffic passed for idleness and was not priced. `UsualTraffic` discounts a flood once it has passed.

**Also tried.** Comparing exact hits with sampled ones made the cap flicker in a scan. Sampling large values more often would need a size at each miss, and was not built.

**Tests.** `KeySampleTest.findsAFewRealKeysAgainAfterAScanOfAbsentOnes` and `DisturbanceTest.aFewLargeHotKeysKeepTheirSpaceAfterAScanOfAbsentOnes`.

**Cost.** One striped addition for each value that arrives. The backend still loses space during the scan, when its misses are cheap.
