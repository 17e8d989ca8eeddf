# A time limit on one page.ready() ended every later one

**Found by** an independent, model-run test of the Java API.

**Showed as** 20 of 20 second calls completing early, or failing with the first call's timeout.

**Cause.** All callers were given one future, which `orTimeout` and `cancel` complete.

**Fix.** Each call has its own.

**Cost.** None.

**Test.** `AppCodeCasesTest.aTimeLimitOnOneWaitForThePageEndsNoOther`.
