# invalidate() on Redis deleted a later put

**Found by** an independent, model-run test of the fixes to how Spring's own caches get puts and evictions.

**Showed.** 16 of 50 puts were gone.

**Cause.** [The first fix](immediate-eviction-deletes-later-write.md) still called `clear`, which a cache may run later.

**Fix.** The app's cache gets `invalidate` and `evictIfPresent` as they are.

**Test.** `WriteThroughTest.redisGetsAnImmediateEvictionAsOne`.
