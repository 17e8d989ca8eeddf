# A wrapper that subclassed CaffeineCache had no bound

**Found by** an independent, model-run test of the fixes to Spring's managers and write-through caches.

**Showed.** 326 of 1,999 reads were stale. It was never released.

**Cause.** It shared a native cache with tailblame's, and so was taken for a decorator. But it kept values in that native cache.

**Fix.** A subclass of a plain cache counts as an unknown class.

**Cost.** It stores nothing.

**Test.** `BootsManagerTest.aWrapperThatUsesTheNativeCacheKeepsNothing`.
