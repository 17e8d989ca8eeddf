# A hung shard got the healthy ones throttled

**Found by** an independent, model-run test of the controllers.

**Showed as** 57 to 70% of good keys' lookups failing, for as long as a third of a 200 ms backend's keys hung.

**Cause.** Failures and a median over the goal were enough to start a budget, though the answers were as quick as ever. The hung fetches then
took up nearly all of it.

**Fix.** A budget cuts only when the answers themselves come too late to use. That is what a queue does, and what a cut can mend. The same rule
needs no bunched latencies once most answers are late: a queue that grew steadily had spread them, and went uncut for 7 s with every miss failing.
A budget that is already in force ends if hung keys take up two thirds of it while the answers are in time. And a cut that
costs throughput is now undone whatever else fails: with a third of the keys refused, one had held back 97% of fetches for good.

**Cost.** A backend that refuses its excess, and answers the rest past the goal but within the deadline, gets no budget. Only its excess fails.

**Test.** `OverloadOrFaultTest`: `aHungShardFailsOnlyItsOwnKeys`, `aHungShardSoonFailsOnlyItsOwnKeysAfterAQueueOrAnOutage` and `aQueueSoonFailsOnlyItsExcess`.
`FetchBudgetControllerTest.refusalsThatNoCutWouldLessenDoNotKeepUpABudget`.
