# A queue longer than a fetch's lifetime got no budget

**Found by** an independent, model-run test of the controllers.

**Showed as** every miss failing for good, at a backend that could serve a third of them.

**Cause.** Every fetch ended unanswered, so there were no latencies to judge. It looked like an outage, and a budget that had begun was ended
while the old queue drained.

**Fix.** When fetches have timed out for 5 s with none answered in time, it tries a budget. That has room for the wanted fetches to take a third
of the deadline, or their usual time. If the first answers are in time it ends, and otherwise it is steered. A budget in force lasts while the queue drains.

**Cost.** After a hang of over 5 s, fetches that will never be answered take up the budget until their lifetime ends. In virtual time that failed
0.2 to 0.8 s' worth of misses more. A backend that is asked for over about 14 times its capacity still gives no answer under the trial.

**Test.** `OverloadOrFaultTest`: `aQueueThatOutlastsEveryFetchFailsOnlyItsExcess`, `anOutageFailsNothingOnceItIsOver` and `aBackendThatHangsIsNotCalledOverloaded`.
