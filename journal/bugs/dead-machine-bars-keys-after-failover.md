# Hot keys failed for 11 s after a service had failed over

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** 782 of 813 pages failing against a healthy service, after a frozen machine was replaced behind a balancer.

**Cause.** A key waited for its cancelled fetch to be seen to stop, and a dead machine is never seen to.

**Fix.** The wait is gone for services. It was gone for loaders too, but promise 5 [brought it back](running-loader-loses-its-key.md): a loader with no timeout has this fault.

**Cost.** [A second fetch](known-R19-second-fetch.md) can again run beside one that ignores its cancellation.

**Test.** `DeafLoaderTest.aLoaderOnADeadSocketBarsNoOtherKey` shows how far the fault reaches for loaders.
