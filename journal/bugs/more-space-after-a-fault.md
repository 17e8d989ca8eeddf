# "More space helps" said yes after a fault, for a backend that evicted nothing

**Found by** a model-run test of the dashboard.

**Showed as** "yes, -60% fetches" after one of four servers was lost and another was paused. [An earlier fix](more-space-at-no-fetches.md) covered only a backend with no fetches at all, so one write a second brought the bug back.

**Cause.** The forecast reads the miss curve at a key's home, and takes each miss there for a fetch. The estimate was checked only against all fetches, so a trickle of changed keys kept it alive. That peers answer those misses once homes have moved is inferred: the curve had them, and the backend got no such fetches.

**Fix.** Servers count each fetch by its cause. The saving is now at most the fetches for evictions and first sightings, and it starts afresh when those stop.

These are the seconds of "yes" in the 85 s after the fault, summed over both backends of that test's scenario. In those seconds, evictions caused a mean of 0.3 fetches a second or fewer, of 900 lookups.

| seed | before | after |
| --- | --- | --- |
| 1 | 48 | 0 |
| 2 | 4 | 0 |
| 3 | 15 | 0 |

**Not chosen.** Counting only evictions. A store remembers only so many evicted keys, and calls the rest first sightings.

**Cost.** A true "yes" can start too low. For a backend whose evictions began with the fault, it was 20% after 3 s and 50% after 27 s, where evictions were 60 to 90% of its fetches. It had been 85% and 65%. The allocator's decisions do not use the figure.

**Test.** `SimulateCommandTest.aReportDoesNotAskForSpaceAfterAFaultIfPeersHoldEveryKey`, and the twins in `MoreSpaceTest`.
