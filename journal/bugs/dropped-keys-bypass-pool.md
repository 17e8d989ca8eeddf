# For a minute after a drop, its server fetched keys that the cell held fresh

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** 89% of the dropping server's pages timing out, after an import job dropped 24,000 keys.

**Cause.** The fix of [dropper-takes-old-value-back](dropper-takes-old-value-back.md) kept a dropped key from the pool for a minute, though
every peer had heard within milliseconds.

**Fix.** That rule [is gone](dropper-forgets-absent-peer.md).

**Cost.** The dropping server still fetches those keys itself for 3 s.

**Test.** `DropNewsTest.onceAllHaveHeardTheDropperReadsFromItsPeersAgain`.
