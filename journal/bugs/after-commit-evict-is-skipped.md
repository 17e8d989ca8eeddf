# An evict in an after-commit listener was dropped

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 80 of 80 reads after the listener's write were old.

**Cause.** The app's call in a hook was taken for Spring's repeat of an early eviction.

**Fix.** Spring's interceptor is wrapped, so only its own calls count as repeats. A repeat always drops the local entry, and skips its row only within 250 ms.

**Cost.** A slow commit sends its eviction twice.

**Test.** `BesideCaffeineTest.aWriteEndsAsWithCaffeineAndIsEvicted`.
