# An edit was refused if a backend got a new type and a new variable

**Found by** an independent, model-run test of the operator's tools. The log blamed the old URL.

**Cause.** The old `source` was put back under the new `type`.

**Fix.** `type`, `source` and `feed` wait for the restart together. The test is `FleetWatcherTest.aNewTypeWaitsWithTheSourceThatLacksAVariable`.

**Cost.** While one of the three waits, so do edits of the other two.
