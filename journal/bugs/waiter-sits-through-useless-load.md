# A miss waited out a slow load that it could not use

**Found by** an independent, model-run test of the later Spring fixes.

**Showed.** A late caller of a 4.8 s method took 7.3 s, and 5.3 s on 0.7.0.

**Cause.** [The longer wait](slow-annotated-load-is-repeated.md) asked whether the cache is renewed, and not whether that load would be.

**Fix.** It asks that of the load, at each turn.

**Cost.** A load that reads another cache only near its end is still waited for until then.

**Test.** `CacheableTest.aLateMissDoesNotWaitOutALoadThatCannotBeRenewed`.
