# Every miss repeated a load that took over 0.5 s

**Found by** a model-written review of the limits in 0.7.0's manual.

**Showed.** A caller that joined a load of 1.5 s ran the method itself.

**Cause.** A waiter may hold something that the load needs, and the only guard was a short wait.

**Fix.** The waiter looks at the loading thread every 0.5 s, and goes on waiting while that runs, sleeps or reads a socket. It does not in a writing transaction, whose row locks the load may need, or if the value would be too old for it.

**Weighed, not built.** Failing the waiters, or waiting with no limit, would fail or hang calls that succeed with Caffeine.

**Cost.** A load on a dead connection holds its waiters for up to 5 s. A load that parks on a lock or a future is still shared for only 0.5 s, since it may be waiting for its waiter. The JDK's and Spring's HTTP clients and gRPC's blocking calls park too, and are known by their stack. Only the first of those is tested.

**Test.** `LoadsTest.aMissWaitsForALoadThatIsOnlySlow` and `aMissWaitsForALoadThatIsParkedInAnHttpClient`, with `aMissStopsWaitingForALoadThatMayBeWaitingForIt` for the guard.
