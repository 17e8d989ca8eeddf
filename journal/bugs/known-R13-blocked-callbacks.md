# Callbacks waited for ever behind 256 that were blocked

**Found by** the project itself, as a known limit. An independent, model-run test of the Java API showed it on real processes.

**Showed as** 301 of 301 futures with neither value nor error after 7 s, when 300 callbacks each waited for a stage of a second lookup.

**Cause.** A backend had 256 threads for callbacks, and a queue with no bound. The stages that would have freed the threads were in the queue.

**Fix.** No callback waits for another: a thread is started whenever all are blocked. While 1,024 of a backend's are, its futures that have callbacks fail with a `RejectedExecutionException`, which skips the stages that would block. A caller that waits for its own future is still served.

**Cost.** Up to 1,024 threads for a backend, and more if the app's handlers of failure block too.

**Test.** `AppCodeCasesTest.noCallbackWaitsForOthersThatAreBlocked` and `pastTheLimitOfBlockedCallbacksAFutureFailsAndACallerThatWaitsIsServed`.
