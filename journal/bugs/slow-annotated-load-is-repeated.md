# Every miss repeated a load that took over 0.5 s

**Found by** a model-written review of the limits in 0.7.0's manual.

**Showed.** A caller that joined a load of 1.5 s ran the method itself.

**Cause.** A waiter may hold something that the load needs, and the only guard was a short wait.

**Fix.** The waiter looks at the loading thread every 0.5 s, and goes on waiting while that runs, sleeps or reads a socket. It does not in a writing transaction, whose row locks the load may need, or if the value would be too old for it.

**Weighed, not built.** Failing the waiters, or waiting with no limit, would fail or hang calls that succeed with Caffeine.

**Cost.** A load on a dead connection holds its waiters for up to 5 s. A load that parks on a lock or a future is still shared for only 0.5 s, since it may be waiting for its waiter. The JDK's and Spring's HTTP clients and gRPC's blocking calls park too, and are known by their stack. Only the first of those is tested.

**Test.** `LoadsTest.aMissWaitsForALoadThatIsOnlySlow` and `aMissWaitsForALoadThatIsParkedInAnHttpClient`, with `aMissStopsWaitingForALoadThatMayBeWaitingForIt` for the guard.

**A parked load has no fix.** A future does not say who will complete it. In one app that is another service, and in another it is the waiter, after its call returns. Both show the same stacks for as long as the waiter waits, and the second app works with no cache. So a waiter must give up at some time, and a load that is slower than that is repeated. `sync = true` is the app's word that it is of the first kind.
