# Over 1,024 callbacks that waited for later ones never ended

**Found by** a model-run review of the fixes, and shown by an independent, model-run test of the Java API.

**Showed as** futures with neither value nor error after 20 s, when 1,536 stages were added at once and each waited, through `allOf`, for a second lookup.

**Cause.** A backend [refuses new stages](known-R13-blocked-callbacks.md) once half its threads are blocked. These had been added before that, and `allOf` does not ask. They took every thread, and what they waited for was in the queue.

**Fix.** A lookup that a callback makes is completed by another set of threads, up to three levels deep, so callbacks that wait for their own lookups never hold the threads that those need. A callback may also wait for a stage that it did not start. So a future that has waited 500 ms while every thread is blocked fails, on one of 256 spare threads. Only handlers of failure run there.

**Tried and failed.** The spare threads alone. A `handle` that makes lookups of its own runs on a failure too, and those took all the spares.

**Cost.** Up to 1,280 threads for each level. Lookups that wait behind them fail, where they would have been served late if the callbacks ever ended.

**Test.** `AppCodeCasesTest.handlersThatWereAddedAtOnceAndWaitForLookupsOfTheirOwnAllEnd` and `soDoCallbacksThatWaitForAStageThatIsQueuedBehindThem`.
