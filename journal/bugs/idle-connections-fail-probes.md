# 256 idle connections failed the probes for 10 s

**Found by** an independent, model-run test of leads from reading the code.

**Showed as** 78 of 104 requests for `/health` and `/ready` closed unanswered.

**Cause.** At its limit the HTTP port closed the newest connection.

**Fix.** It closes the oldest.

**Cost.** None.

**Test.** `HttpPortTest`.
