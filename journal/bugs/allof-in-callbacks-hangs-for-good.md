# Over 1,024 callbacks that waited for later ones never ended

**Found by** a model-run review of the fixes, and shown by an independent, model-run test of the Java API.

**Showed as** futures with neither value nor error after 20 s, when 1,536 stages were added at once and each waited, through `allOf`, for a second lookup.

**Cause.** A backend [refuses new stages](known-R13-blocked-callbacks.md) once half its threads are blocked. These had been added before that, and `allOf` does not ask. They took every thread, and what they waited for was in the queue.

**Fix.** A future that has waited 500 ms while every thread is blocked fails, on one of 256 spare threads. That frees whatever waits for it. Only handlers of failure run there, so the queue can stall again only if 256 of those block as well.

**Cost.** Those lookups fail, where they would have been served late if the callbacks ever ended.

**Test.** `AppCodeCasesTest.callbacksThatWereAddedAtOnceAndWaitForLaterOnesAllEnd`.
