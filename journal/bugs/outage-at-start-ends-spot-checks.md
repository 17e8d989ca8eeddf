# An outage at the start turned spot checks off

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** no check for minutes after a backend had answered 503 for its first 10 s.

**Cause.** Thousands of instant failures set the usual latency, so every real answer looked slow.

**Fix.** Only values teach a backend's usual latency.

**Cost.** None.

**Test.** `EngineTroubleTest.anOutageAtTheStartDoesNotEndSpotChecks`.
