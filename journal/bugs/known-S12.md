# A growing delay started a fetch budget

**Found by** the audit, and shown by an independent, model-run test of the controllers and the allocator.

**Showed as** 377 of 4,466 lookups failing at a backend that never queued, as its delay rose to 300 ms under a deadline of 500 ms.

**Cause.** A delay that grows by 4% of a second each second, and a queue at a backend that is asked for 4% too much, give the same latencies
and the same throughput. The budget cut both down to the goal, and a cut fails lookups.

**Fix.** A rising latency gets a guard: a budget with room for every fetch to take until the deadline. A delay that stops short of that needs
no more, and a queue stops growing there. The cut to the goal comes only once answers are too late and lookups fail.

**Tried and failed.** Cutting when lookups would fail by the next round, which still failed 140 to 1,600 lookups for delays of 330 ms and up.
No guard at all, which spared every delay but failed 1.0% of pages in `stale-policy`, against 0.6 to 0.7% in 0.5.0. A probing cut cannot help:
a delay that is still growing loses throughput under any cut, and that is failed lookups.

**Open.** The guard is sized from the answers, which lag. A delay that rises by 150 ms a second to 400 ms or more reaches it, and about 200
lookups in 2 s fail; slower ones fail up to 16. Up to that moment a queue has given the very same reports. Its sent fetches stay in time only if some are held back,
and the delay loses nothing only if none is.

**Cost.** In `stale-policy`, unpooled, over three seeds: slow pages go from 1.6–1.7% in 0.5.0 to 2.1%, and failed pages from 0.58–0.73% to 0.70–0.74%.
A mild overload whose queue stays between the goal and the deadline is not cut, so its misses are all late and none fails.

**Test.** `FetchBudgetControllerTest`: `aQueueThatIsBuildingGetsABudgetBeforeAnyLookupFails`, as first written, and the two of a delay that grows.
On real engines, `OverloadOrFaultTest.aDelayThatGrowsTowardTheDeadlineFailsNothingHoweverPagesAreSpread`. The open part is
`aDelayThatRacesToJustInsideTheDeadlineFailsNothing`, which is expected to fail.
