# A slow commit was followed by a second eviction

**Found by** a review of changed tests: `CacheableTest` had been eased to allow that row.

**Showed.** After a commit of over 250 ms, as with a first flush, the key was evicted again.

**Cause.** Spring's own eviction needs no row if it soon follows ours, but that time was counted from before the commit.

**Fix.** It is counted from the commit, and the test again demands exactly one row.

**Cost.** None.

**Test.** `CacheableTest.aSlowCommitIsFollowedByNoSecondRow`.
