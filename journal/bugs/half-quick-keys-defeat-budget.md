# If half of an overloaded backend's keys are answered at once, nearly all its other lookups fail

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 88 to 100% of the lookups that need a worker failing, where the excess is 68%.

**Cause.** Not confirmed. By reading, the controller takes its quantiles over quick and queued answers together, so no budget starts, or
runs of quick answers let bursts past it. It is a twin of [quick-answers-defeat-budget](quick-answers-defeat-budget.md).

**Open.** No fix has been tried.

**Test.** `OverloadOrFaultTest.soDoesOneThatHalfTheKeysSkip` is expected to fail: 53% of all misses fail, where the excess is 34%. It does
not count the two kinds of key apart.
