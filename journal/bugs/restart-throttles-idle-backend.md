# A restarted server throttled a backend that had no queue

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** over half of the first two seconds' pages failing after a clean restart, at a backend that always took 150 ms, when its feed
had been reset or its relay was down.

**Cause.** `RefillLimiter` learnt a backend's usual latency only while no entries were lost. A kept cache can be lost before the first
fetch, so every answer over a fifth of the deadline looked like a queue.

**Fix.** The answers of the first deadline's span always teach the usual latency.

**Cost.** A server that restarts into an overloaded backend takes the queue for usual, as one that starts empty does. The controller's
budget still holds it back.

**Test.** `BurstCasesTest.aRestartedServerDoesNotHoldBackABackendThatItHasNeverTimed`.
