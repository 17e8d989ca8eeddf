# Every server repeated a verdict to every peer

**Found by** reading the code, beside [the cost of drops](each-drop-costs-more-in-a-larger-fleet.md). By count, one verdict made each of 1,000 servers send 2,000 frames a second for ten minutes, and 200 a second from then on.

**Cause.** The repeats told servers that had been away. They also showed each server that the peers whose values it took knew of the verdict.

**Fix.** A server repeats a verdict to its neighbours in the tree of drops, and to the peer whose turn it is. It passes a new verdict on at once, even for a backend that it lacks. It asks each peer whose values it takes, once for each verdict. Each hop used to take 1 s off a verdict, which would have left little of a 5 s verdict after four hops. An echo of the clock now shows how long the hop really took.

**Test.** `DropTreeTest.aVerdictReachesEveryServerInAFewFramesEach`.
