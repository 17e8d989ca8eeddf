# putIfAbsent deleted the entry that Redis had

**Found by** an independent, model-run test of the fixes to how Spring's own caches get puts and evictions.

**Showed.** 20 of 20 entries were deleted. It was never released.

**Cause.** Spring's default is a get, which always missed, and then a put, which [had become an eviction](redis-keeps-value-after-get-and-put.md).

**Fix.** Redis gets the `putIfAbsent` itself. The caller is still given null, since Redis's value may be of any age. So a lock must go through the named manager.

**Test.** `WriteThroughTest.putIfAbsentNeitherDeletesNorReturnsWhatRedisHas`.
