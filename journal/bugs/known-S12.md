# A growing delay started a fetch budget

**Found by** the audit, and shown by an independent, model-run test of the controllers and the allocator.

**Showed as** 377 of 4,466 lookups failing at a backend that never queued, as its delay rose to 300 ms under a deadline of 500 ms.

**Cause.** A delay that grows by 4% of a second each second, and a queue at a backend that is asked for 4% too much, give the same latencies
and the same throughput. Only a cut tells them apart, and a cut fails lookups.

**Fix.** A budget starts early only if lookups would fail by the next round in any case.

**Open.** A delay that stops growing within one round's rise of the deadline still gets a trial budget. Waiting for the first failures would
close that, and fail more lookups in each real overload.

**Cost.** A mild overload whose queue stays between the goal and the deadline now gets no budget, so its misses are all late and none fails.

**Test.** `FetchBudgetControllerTest.aDelayThatGrowsButStaysInsideTheDeadlineLosesNoLookup`. The open part is
`aDelayThatGrowsToJustInsideTheDeadlineLosesNoLookup`, which is expected to fail.
