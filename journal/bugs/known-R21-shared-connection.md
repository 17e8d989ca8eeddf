# On a shared connection, a hit waits for a slow lookup before it

**Found by** an independent, model-run test of the sidecar, from the project's own records.

**Showed as** A median wait of 1,352 ms for a hit whose deadline is 100 ms.

**Cause.** The Redis protocol matches replies to commands by their order alone.

**Open.** The server could keep the later deadline only by failing the earlier lookup before its own, though it might be served. That was not tried. A connection for each page avoids it.

**Cost.** None.

**Test.** `OpenBugsTest.aHitOnASharedConnectionIsAnsweredByItsOwnDeadline`, expected to fail.
