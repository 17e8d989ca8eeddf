# A peer read dropped values again from a lagging replica

**Found by** an independent, model-run test of cells and zones under faults. With `max_staleness`, no feed and a replica 20 s behind, a peer served 100 of 100 old values 10 s after it heard their drop.

**Cause.** A miss allowed for its own server's drops, but not for its peers', so the replica could lag by the whole bound.

**Fix.** `Freshness.neededNanos` gives a miss one floor, from all the drops and changes that its server has heard.

**Test.** `ReplacedValuesTest.aPeersDropIsNotUndoneByALaggingReplica`.

**Cost.** Those keys are read from the primary until the replica has passed the drop.
