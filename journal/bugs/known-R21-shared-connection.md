# On a shared connection, a hit waits for a slow lookup before it

**Found by** an independent, model-run test of the sidecar, from the project's own records.

**Showed as** A median wait of 1,352 ms for a hit whose deadline is 100 ms.

**Cause.** The Redis protocol matches replies to commands by their order alone.

**Open.** No server can keep both promises. Take a miss with a deadline of 500 ms, and behind it a hit with one of 100 ms. In one history the backend answers the miss at 300 ms, and in the other never. At 100 ms they look the same. The hit's reply cannot go before the miss's, so the server must either fail the miss, which the first history could have served, or make the hit late. It does the second, since the first would let any quick backend fail a slow one's lookups. RESP3's pushes could come out of order, but no client takes one for a reply. A connection for each page avoids it, and so does one deadline for all backends.

**Cost.** None.

**Test.** `OpenBugsTest.aHitOnASharedConnectionIsAnsweredByItsOwnDeadline`, expected to fail.
