# A half-close after a quiet spell cut a large reply short

**Found by** an independent, model-run test of the sidecar under strain. 35 of 48 replies were cut.

**Cause.** A move between loops cleared the flag that keeps a half-closed socket in epoll.

**Fix.** `Connection` sets the flag again after a move. The test is `LoopPlacementTest.clientsThatHalfCloseInTheTurnThatMovesThemGetWholeReplies`.

**Cost.** None known.
