# A loader that called a cached method passed the bound

**Open. Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** Old values up to 2.25 s after a write.

**Cause.** A loader's value was kept for 0.75 s, however old its inner hit was.

**Fix.** None. That keeping was undone, and this is now part of [a wider bug](native-cache-goes-stale.md).

**Test.** `AppLoadersTest.whatCaffeineLoadsItselfLastsUnderTwoSeconds`, expected to fail.
