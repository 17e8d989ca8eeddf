# A loop that kept stalling left pages to wait through two stalls

**Found by** a model-run review of checks that had been loosened.

**Showed as** `AdmissionQueueTest` had stopped looking at a stalling loop's first 300 pages. Some of them waited 280 ms.

**Cause.** A forecast of stalls counted only once shedding had begun, because it had made a server refuse a burst that it could work off. So nothing was shed until a page was 150 ms old.

**Fix.** The forecast also counts once the queue itself has sat through a stall. The test now holds all but the first turn's pages to under one stall, and those to one stall and 10 ms. The first turn cannot be held to the same: until the loop stalls, its pages look just like the burst in `aBurstThatCanBeWorkedOffIsServedInFullEvenAfterStalls`, which fails if the forecast always counts.

**Open.** A loop that is refusing already leaves pages to sit through its first stall: `aLoopThatIsRefusingAlreadyLeavesNoPageToSitThroughEvenOneStall` is expected to fail. 0.6.0 passed because its test supplied the forecast.
To pass with no forecast, a turn must refuse all that its slice does not start. `aLoopThatIsRefusingAndDoesNotStallServesABurstForItsWholeWait` has the same history up to then, and would serve 2 pages for 20.
Every clump of arrivals would also renew the gate's strictness, as in [an earlier bug](one-pause-keeps-gate-strict.md). A slice of 20 ms would pass both, but would hold up each of a pooled page's eight turns as long. Neither was built.

**Cost.** A burst that meets a third stall within 2 s is shed sooner.

**Test.** `AdmissionQueueTest.aLoopThatKeepsStallingLeavesNoPageToSitThroughStallAfterStall`, and `oneThatIsSheddingAlreadyLeavesNoneToSitThroughEvenOne`, which excuses no page.
