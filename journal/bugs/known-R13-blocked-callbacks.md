# Callbacks waited for ever behind 256 that were blocked

**Found by** the project itself, as a known limit. An independent, model-run test of the Java API showed it on real processes.

**Showed as** 301 of 301 futures with neither value nor error after 7 s, when 300 callbacks each waited for a stage of a second lookup.

**Cause.** A backend had 256 threads for callbacks, and a queue with no bound. The stages that would have freed the threads were in the queue.

**Fix.** A callback no longer waits for a thread. While 512 are blocked, adding a stage to one of its misses fails that future with a `RejectedExecutionException`, on the caller's thread. That bounds the threads. A caller that waits for its own future is still served. Stages that were added earlier, or through `allOf`, are dealt with [elsewhere](handlers-use-up-spare-threads.md).

**Tried and failed.** A thread for every callback, with futures failed past a limit: see [blocked-handlers-unbounded-threads](blocked-handlers-unbounded-threads.md) and [blocked-callbacks-delay-other-backends](blocked-callbacks-delay-other-backends.md).

**Cost.** Thousands of threads for a backend at worst, where it had 256.

**Test.** `AppCodeCasesTest.noCallbackWaitsForOthersThatAreBlocked` and `pastTheLimitOfBlockedCallbacksAFutureFailsAndACallerThatWaitsIsServed`.
