# A budget stuck far below a slow backend's capacity

**Found by** an independent, model-run test of the controllers.

**Showed as** one backend in ten failing half its lookups for 40 s after a surge, with most of its workers idle.

**Cause.** The backend missed the goal with no queue, so the budget was cut. The cut was found vain, but only its last few steps were undone. The mean of
twenty answers is noisy, so it then looked like a queue again, and was cut again.

**Fix.** A vain cut is undone to the most throughput that the budget has seen. That throughput times the latency with no queue is the backend's workers, and
no cut goes below them until a queue shows. In virtual time 6 of 60 surges had left a budget that failed over a tenth of lookups, and none does.

**Cost.** The vain cut itself still fails lookups for a few seconds.

**Test.** `OverloadOrFaultTest.aBudgetDoesNotOutlastASurgeAtABackendThatIsTooSlowForTheGoal`.
