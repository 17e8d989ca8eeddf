# An overload that was older than the controller got no fetch budget

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** every page failing for 45 s, where 29% were the excess.

**Cause.** A new controller took the standing queue for the backend's usual latency, so it never saw a queue. Any edit, and `pacing: false`,
lost the usual latency too.

**Fix.** A budget also starts when lookups keep failing, the median is past the deadline, and the usual latency is itself over the goal. The
budgets' models now last through edits, and learn while pacing is off.

**Cost.** A backend that has been slower than its deadline since the controller started gets a trial budget, until a cut proves vain.

**Test.** `FetchBudgetControllerTest.aQueueThatIsOlderThanTheControllerGetsABudget` and `pacingThatIsTurnedOnInAnOverloadKnowsWhatIsUsual`.
