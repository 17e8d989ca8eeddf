# A checkout got a thin value that a worker had cached

**Found by** a model-run test of plain Spring apps.

**Showed.** 20 of 20 checkouts got a value that lacked a part, 10 s after its backend was well.

**Cause.** A load knew only [its own page, and its own thread's reads](cached-method-keeps-left-out-part.md).

**Fix.** A thread that has no page stores nothing for 30 s after any page has left a part out.

**Cost.** While an optional backend is slow, cached methods on workers and in jobs only hit what is already stored. **Open:** text that an earlier page made from a part, and that a later page caches.

**Test.** `CacheableSetupTest.aValueIsNotStoredIfAnotherThreadReadAnotherPagesPartForIt`. `aValueIsNotStoredIfAnEarlierPageReadAPartForIt` is expected to fail.
