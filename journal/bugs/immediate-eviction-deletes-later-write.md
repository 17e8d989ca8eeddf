# An immediate eviction was put off, and deleted a later write

**Found by** an independent, model-run test of the fixes to Spring's managers and write-through caches.

**Showed.** 20 of 20 rows of a write-through cache were gone.

**Cause.** `evictIfPresent` and `invalidate` became `evict` and `clear`, which Spring's decorator puts off until the commit.

**Fix.** They pass that decorator by.

**Test.** `WriteThroughTest.anImmediateEvictionDoesNotWaitForTheCommit`.
