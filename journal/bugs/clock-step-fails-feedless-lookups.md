# A forward step of the wall clock fails lookups at a slow backend with no feed

**Found by** an independent, model-run test of the fix of [clock-step-fails-lookups](clock-step-fails-lookups.md).

**Showed as** one to four failed pages at each step of 100 ms, at 100 pages a second and a 280 ms backend.

**Cause.** A step is taken for a suspend, so a lookup after it cannot use a fetch from before it, and waits for a second.

**Fix.** The size of the step bounds the time slept. With no feed, a miss or a peer may use a fetch from before the step, if that is within the usual lease once the step is added to its age. Stored entries still end at a step.

**Cost.** That trusts the wall clock for the length of a brief suspend, as it was already trusted to show one. A step of over about 1.2 s still needs a second fetch, since a suspend of that length would.

**Tests.** `SuspendTest.aStepOfTheWallClockFailsNoLookupThatJoinsASlowFetchWithNoFeed` and `aFetchFromBeforeABriefSuspendServesOnlyWithinItsLease`.
