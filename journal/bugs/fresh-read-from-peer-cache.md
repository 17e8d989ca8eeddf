# A fresh read was answered from a peer's cache

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** the old value in 12 to 26 of 100 second `TB.FRESH` calls, after a write that the feed did not name.

**Cause.** A fresh read that is stuck behind an earlier fetch asks a peer. The peer treated that as any other ask.

**Fix.** A second ask skips the store, and its answer carries the fetch's own start. Peers of format 1 are not asked.

**Tried and failed.** With real fetches, asking peers on a fixed 100 ms beat kept three of them exactly busy at a 300 ms backend, and about 3 reads in 1,000 failed. The wait now starts with the first stuck read, and a peer accepts with a wider margin.

**Cost.** Each such read is now a real fetch. The peer format is 2.

**Test.** `UnannouncedWriteTest.aPeerMakesARealFetchForAFreshRead`.
