# A backend that came back slower was throttled

**Found by** an independent, model-run test of the fixes to the controllers.

**Showed as** 20 to 55% of lookups failing for up to 15 s, after a 100 ms backend had hung and come back at 250 ms.

**Cause.** [The trial budget](deep-overload-gets-no-budget.md) went on to be steered to the goal unless the answers were as quick as usual.

**Fix.** It ends as soon as most answers are in time.

**Cost.** A queue that the trial has drained builds once more before it is cut.

**Test.** `OverloadOrFaultTest.aBackendThatComesBackSlowerFromAStallFailsNothing`.
