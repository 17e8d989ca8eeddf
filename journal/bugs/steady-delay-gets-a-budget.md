# A steady delay past the deadline got a budget

Fixed.

**Found by** an independent, model-run trial of silent backends.

**Showed as** `OVERLOADED` in place of `TIMEOUT`, from 2 s after a backend with no queue began to take 700 ms. Lookups also failed for 0.25 s after it was quick again.

**Cause.** The controller cut a budget whenever answers came too late for two rounds.

**Fix.** A queue whose fetches are all sent and all answered must grow. So a wait that has come in one step, and then moves by under a tenth in a round, starts no cut.

**Cost.** A delay that keeps growing past the deadline, or that uses up `max_fetches`, still looks like a queue.

**Test.** `OverloadOrFaultTest.aSteadyDelayPastTheDeadlineStartsNoBudget`.
