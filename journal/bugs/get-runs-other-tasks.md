# A blocking lookup ran the app's other tasks, and came back late with an old value

**Found by** an independent, model-run test of the Java API.

**Showed as** 12 of 12 calls of `get` taking 3 s, and giving a price that had been replaced 2.9 s before. The caller ran in `supplyAsync`, and had just started a slow task with `runAsync`.

**Cause.** A thread of the common pool that waits for a `CompletableFuture` runs the tasks in its own queue meanwhile. The value was checked as it arrived, and handed over when those had ended.

**Fix.** Waiters for the cache's futures, and for the stages that derive from them, only wait. That was first done by hiding the pool, which [failed on Java 25](java25-get-runs-other-tasks.md). The pool still starts a thread to stand in for each, since a loader may need it. Once it has none left, a lookup's waiter goes on without one, and [a stage's is refused](async-stage-deadlocks-common-pool.md). A future that the app makes itself, as with `allOf`, is the JDK's, and its waiter still runs other tasks.

**Cost.** A fan-out of blocking lookups can use all 256 of the pool's spare threads.

**Test.** `CommonPoolTest`. The JDK uses that pool only from three cores up.
