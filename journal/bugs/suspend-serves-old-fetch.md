# A server that woke from a suspend served a fetch from before it

**Found by** an independent, model-run test of the core, on real processes whose monotonic clock was held. It was never released.

**Showed as** about 490 stale reads of 4,800, with the wall clock right.

Its cause and fix are in [late-join-ages-in-page](late-join-ages-in-page.md). The test is `SuspendTest.aResumedServerDoesNotMakeDoWithASlowFetchFromBefore`.
