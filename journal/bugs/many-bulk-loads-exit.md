# Bulk loads in many backends filled the heap

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** `OutOfMemoryError` after a bulk load in each of 122 backends.

**Cause.** Each backend could keep 8 MB of recent changes, and trimmed them only when more came. Recent drops were the same.

**Fix.** Both are trimmed at every tick, and all backends share 32 MB for recent changes.

**Cost.** In simultaneous bulk loads, a value in flight may be fetched once more.

**Test.** `RecentChangesTest.aQuietFeedLetsGoOfABulkLoad` and `bulkLoadsInOtherBackendsPushItOut`.
