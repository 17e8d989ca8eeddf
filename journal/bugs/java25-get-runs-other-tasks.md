# On Java 25 a blocking lookup still ran the app's other tasks

**Found by** an independent, model-run test of the Java API.

**Showed as** `get` taking 3 s, and giving a value that had been replaced 2.7 s before. Of 3,000 lookups in a fan-out, over 1,000 overflowed the stack, and in one run 90 never ended.

**Cause.** The fix of [get-runs-other-tasks](get-runs-other-tasks.md) hid the pool behind `defaultExecutor()`. Java 25 does not ask that: a waiter helps whichever pool its thread is in.

**Fix.** The cache's futures no longer wait through `CompletableFuture.get`. They wait at a latch, as a `ManagedBlocker`. The hidden executor and the polling in a full pool are gone.

**Cost.** Not measured. In a fan-out of 200,000 tasks that each joined an async stage of a hit, the pool grew to 108 threads on Java 25 and 120 on Java 17, and all were served.
With 0.5.0 it kept 2 threads, and about 300 never ended.

**Test.** `CommonPoolTest.aWaitRunsNoOtherTaskOnAnyJavaThatIsInstalled`, which shows it only where a newer JDK is installed beside the one that runs the tests.
