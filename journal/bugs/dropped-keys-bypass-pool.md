# For a minute after a drop, its server fetched keys that the cell held fresh

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** 89% of the dropping server's pages timing out, after an import job dropped 24,000 keys.

**Cause.** The fix of [dropper-takes-old-value-back](dropper-takes-old-value-back.md) kept a dropped key from the pool for a minute, though
every peer had heard within milliseconds.

**Fix.** That now ends 2 to 4 s after every peer has acknowledged the drop.

**Tried and failed.** Going by the time in the log alone. A drop is logged just after it is made, so the first of a batch counted as heard, and the earlier bug's
script showed one old value. Only that script holds this case, since virtual time has no such gap.

**Cost.** The dropping server still fetches those keys itself for up to 4 s, and for up to a minute while any peer is silent.

**Test.** `DropNewsTest.onceAllHaveHeardTheDropperReadsFromItsPeersAgain`.
