# One backend's drops made a new server refuse another backend's pool

**Found by** an independent, model-run test of the operator's tools. After 40,000 drops in one backend, a new server fetched all 900 keys of another, which had `max_staleness` and no feed.

**Cause.** The busy backend pushed the quiet one's only drop out of the log. The new server heard of a loss, and barred every older value.

**Fix.** Each stream has [its own part of the log](../drop-log.md). And an empty server treats an old loss as it does [a kept one](clean-restart-after-drops-empties-cell.md): it bars only its own fetches.

**Cost.** None known.

**Test.** `DropLogLimitsTest.withNoFeedANewServerTakesItsPeersValuesFromBeforeLostDrops`.
