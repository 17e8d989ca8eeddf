# An instance with a new watch missed other instances' evictions

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 85 of 85 reads during a deploy were old.

**Cause.** A watching cache read only its own change table.

**Fix.** It reads the shared table too.

**Cost.** A reset of either table empties the cache.

**Test.** `AppSetupsTest.aWatchingCacheHearsAnInstanceThatHasNoWatch`.
