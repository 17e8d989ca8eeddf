# A fresh answer with `Age: 1` was refused

**Found by** an independent, model-run test of usual deployments.

**Showed as** 5% of pages failing behind a Traffic Server that cached nothing.

**Cause.** A proxy works `Age` out from clocks that count whole seconds (RFC 9111, section 4.2.3). An answer was refused if its age passed the whole seconds that we had waited, which is 0.

**Fix.** One more second is allowed. The refusal also names the other cause of a false age, a service whose clock is behind its proxy's.

**Cost.** A cache that ignores both `no-cache` and the query, and shows itself only by `Age`, is found out by an answer that is 2 s old, where 1 s was enough.

**Test.** `ProxyTest.anAnswerThatWasPassedOnIsServed`.

**Again, on busy cores.** A rerun failed 1 page of 273. By RFC 2616's formula a proxy can count one change of the second twice, and so give a fresh answer an age of 2. That cause is inferred: the run did not record the header. Such an answer is now thrown away and asked for once more. Allowing that age would have let a cache's answer be 3 s old. `ProxyTest.anAgeThatRoundingCanExplainIsAskedAboutOnceMore` tests it.
