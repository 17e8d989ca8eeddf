# A loader could read an annotated cache, and served stale values

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 5 of 5 reads 2.3 s after a write were old.

**Cause.** Only `BackendCache` lookups were barred on a loader's thread, so two leases added up.

**Fix.** There, an annotated lookup always runs its method.

**Cost.** Those lookups never hit.

**Test.** `LoadsTest.aBackendsLoaderIsGivenNothingFromAnAnnotatedCache`.
