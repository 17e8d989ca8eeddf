# With the relay down, a latency tail was taken for a queue

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** 1.3 to 1.8% of lookups timing out at a backend with no queue.

**Cause.** The limit compared a mean of the last eight keys with one such sample from before. Two slow keys, or one slow batch, halved it.

**Fix.** The usual latency is a mean over 5 s. The limit is cut only after twelve requests in a row are slow, or fewer once it is low, and a batch counts once.

**Cost.** The first cut comes a few answers later.

**Test.** `SlowBackendTest.aLatencyTailIsNotTakenForAQueueWhenTheFeedIsSilent`. `BurstCasesTest` still shows that a real queue is cut.
