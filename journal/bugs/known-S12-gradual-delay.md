# A growing delay failed pages

**Found by** an independent, model-run check of clients' requests against the promises.

**Showed as** up to 339 of 2,559 pages failing as a backend slowed from 10 to 310 ms.

**Cause.** [A growing delay looks like a queue](known-S12.md).

**Fix.** See there.

**Cost.** See there.

**Test.** `FetchBudgetControllerTest.aDelayThatGrowsButStaysInsideTheDeadlineLosesNoLookup`.
