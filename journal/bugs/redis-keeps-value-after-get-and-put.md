# A put after a get left the old value in the app's Redis cache

**Found by** an independent, model-run test of the fixes to Spring's managers and write-through caches.

**Showed.** 28 of 28 reads through the named manager were stale.

**Cause.** [Keeping evictions from deleting rows](put-deletes-map-stores-rows.md) dropped this one for every unknown class.

**Fix.** Spring's cache for Redis does not write through, so it gets the eviction.

**Test.** `WriteThroughTest.aPutThatFollowsAGetEvictsFromRedis`.
