# With a long deadline, a budget leaves the backend part idle

**Found by** an independent, model-run test of the fixes to the controllers.

**Showed as** 55 to 65% of lookups failing for 25 s or more, where the excess was 37%, with a deadline of 1.5 s.

**Cause.** From reading: a server's limit gives way below a tenth of the deadline, which here is the goal that the budget steers to. It floods the
queue, and then sends nothing to pay off the debt.

**Open.** Nothing has been tried. The budget could aim no lower than a fifth of the deadline.

**Test.** `OverloadOrFaultTest.soDoesOneWhoseDeadlineIsTenTimesTheGoal`, which is expected to fail.
