# Lookups went on failing after a slow backend's stall

**Showed as** lookups timing out for up to 8 s after a backend of 100 to 200 ms had stalled for 3 s. In virtual time, with workers for about 1.7 times the load, 4% of misses still failed from 7 to 17 s after the stall.

**Cause.** By reading: the stall's backlog is a real queue, so it got a budget. That was cut toward the goal, which this backend misses with no queue, and so left workers idle.

**Fix.** [The new budget](../backend-limit.md) never aims below 1.2 times the backend's usual latency, and ends once it is half unused.

**Cost.** A backend whose usual latency was learned under a standing queue is cut less. Lookups still fail while the backend works off what it was sent during the stall.

**Test.** `OverloadOrFaultTest.aSlowBackendThatStallsFailsNothingOnceItHasCaughtUp`.
