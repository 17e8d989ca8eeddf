# A fetch budget held the queue where every lookup timed out

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** every page failing in a surge, with a deadline of 100 ms under a goal of 150 ms.

**Cause.** The budget was steered to the goal, and the controller was told no deadline.

**Fix.** Each backend's rule has its deadline, and a budget is steered to four fifths of that if the goal is higher.

**Cost.** None.

**Test.** `FetchBudgetControllerTest.aGoalOverTheDeadlineStillLeavesTheSentFetchesInTime`.
