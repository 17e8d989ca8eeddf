# A stall undid a drop if the key's home held only a copy

**Found by** an independent, model-run test of the core and the cluster. It was never released.

**Showed as** 14 of 200 old values on a third server for good, after a change that the feed omitted, a crash and a 2 s stall.

**Cause.** A server that heard late asked for the drop to be [made again](stalled-link-undoes-drop.md) only if its entry was no copy. But a copy is handed out too, once its server is the key's home.

**Fix.** A copy counts if its server is now the key's home. Such a home also hears sooner, through [deputies](restarted-dropper-forgets-drops.md).

**Cost.** A server that hears late has more keys fetched once more.

**Test.** `DropNewsTest.aLateHomeThatHoldsOnlyCopiesHandsOutNoOldValue`.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats.
