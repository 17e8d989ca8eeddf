# With a long deadline, a budget left the backend part idle

**Found by** an independent, model-run test of the fixes to the controllers.

**Showed as** 55 to 65% of lookups failing for 25 s or more, where the excess was 37%, with a deadline of 1.5 s.

**Cause.** There were two. A server's limit gave way below a tenth of the deadline, which here was the goal that the budget steered to. It flooded the
queue, and then sent nothing to pay off the debt. And as an old queue drained, its few answers among many timeouts were read as a cut that had cost throughput, so the budget was
lifted and the overload began again.

**Fix.** Servers give way below 50 ms at most, and the controller aims at no less than twice that wait. A cut is judged only by fetches that were sent under it, and not across a round with no answers.

**Tried and failed.** Aiming at a fifth of the deadline, which served pages in 240 ms where they now take 105. Shrinking the server's window gradually, and forgiving
its debt, each mended only some cases.

**Cost.** In an overload, a goal under 100 ms is not met. A budget that outlasts its overload no longer gives way at once to a flat delay of 50 to 150 ms under a long deadline.

**Test.** `OverloadOrFaultTest.aQueueWhoseDeadlineIsTenTimesTheGoalFailsOnlyItsExcess` and the two after it.
