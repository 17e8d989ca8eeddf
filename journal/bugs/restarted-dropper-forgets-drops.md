# A server that returns with its memory undoes drops, if the dropping server has restarted meanwhile

**Found by** an independent, model-run test of the fix of [drop-misses-other-servers](drop-misses-other-servers.md).

**Showed as** 60 of 60 old values on the returning server, and some on the others, after a change that the feed omitted and two overlapping clean restarts.

**Cause.** The log of drops ends with the process that made them.

**Open.** No fix was tried. The log could be kept with the cache, or every peer could keep what it has heard. The second would also outlast a crash, but each server would then hold the whole cell's drops.
With a feed that names its changes, nothing is stale.

**Test.** `DropNewsTest.soIsOneThatWasAwayUntilAfterTheDropperRestarted` is expected to fail.
