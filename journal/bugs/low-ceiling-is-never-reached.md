# A very low `ceiling` was never reached

**Found by** an independent, model-run reading of the allocator.

**Showed as** a share that stayed over a new ceiling of 0.1% for five minutes, in a test with three backends.

**Cause.** Every backend keeps a fiftieth of an equal share, and that least share overruled the ceiling.

**Fix.** The least share is at most the ceiling.

**Cost.** None.

**Test.** `DisturbanceTest.aNewCeilingIsReachedHoweverLowItIs`.
