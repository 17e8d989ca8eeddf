# Clients that reset kept their connection slots

**Found by** an independent, model-run test of the sidecar under strain. After five pauses, 287 of 300 slots were held with no client left.

**Cause.** Netty tells no handler of a channel that closes while it moves between loops.

**Fix.** `Connection` cleans up from the channel's close future. The test is `LoopPlacementTest.clientsThatResetInTheTurnThatMovesThemFreeTheirSlots`.

**Cost.** None known.
