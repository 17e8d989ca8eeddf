# Over 1,024 callbacks that waited for later ones never ended

**Found by** a model-run review of the fixes, and shown by an independent, model-run test of the Java API.

**Showed as** futures with neither value nor error after 20 s, when 1,536 stages were added at once and each waited, through `allOf`, for a second lookup.

**Cause.** A backend [refuses new stages](known-R13-blocked-callbacks.md) once half its threads are blocked. These had been added before that, and `allOf` does not ask. They took every thread, and what they waited for was in the queue.

**Fix.** No callback waits for a thread: see [handlers-use-up-spare-threads](handlers-use-up-spare-threads.md).

**Tried and failed.** Failing a future that had waited 500 ms, on one of 256 spare threads. A `handle` runs on a failure too, and those took all the spares. Then other threads for the lookups that callbacks make, three levels deep. That left out callbacks that wait for lookups which they did not make.

**Test.** `AppCodeCasesTest.handlersThatWereAddedAtOnceAndWaitForLookupsOfTheirOwnAllEnd` and `callbacksThatWaitForAStageQueuedBehindThemAllEnd`.
