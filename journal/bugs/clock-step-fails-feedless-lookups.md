# A forward step of the wall clock fails lookups at a slow backend with no feed

**Found by** an independent, model-run test of the fix of [clock-step-fails-lookups](clock-step-fails-lookups.md).

**Showed as** one to four failed pages at each step of 100 ms, at 100 pages a second and a 280 ms backend.

**Cause.** A step is taken for a suspend, so a lookup after it cannot use a fetch from before it, and waits for a second.

**Open.** No fix was tried. The size of the step bounds the time slept, so it could be taken off the evidence in place of ending it.

**Test.** `SuspendTest.aStepOfTheWallClockFailsNoLookupThatJoinsASlowFetchWithNoFeed` is expected to fail.
