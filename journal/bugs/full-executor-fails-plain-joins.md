# A full executor failed lookups that had no callback

**Found by** an independent, model-run test of the Java API.

**Showed as** 99 of 100 plain `join` calls failing with a `RejectedExecutionException`, though their values had arrived.

**Cause.** A miss that ends while nobody waits is handed to the app's executor, and a refusal failed it.

**Fix.** If it has no callback, the cache's own thread completes it instead.

**Cost.** None.

**Test.** `AppCodeCasesTest.aFullExecutorFailsNoLookupThatHasNoCallback`.
