# A put after a miss evicted nothing

**Found by** a model-run test of plain Spring apps.

**Showed.** With `max-staleness`, 87 of 87 reads on another instance were old.

**Cause.** In a cache that is not renewed, the app's own put after a miss was taken for a load.

**Fix.** Each such put is announced, whatever this instance renews.

**Cost.** Instances that fill a cache by `get` and `put` evict each other's values, so a key that several read lasts about 2 s, even with `max-staleness`. `get(key, loader)` keeps the longer bound.

**Test.** `PutsTest.aPutThatFollowsAMissEvictsElsewhereThoughNothingIsRenewed`.
