# When one server lost its route to a backend, every other fetched its keys

**Found by** an independent, model-run test of the fixes to the core. It was never released.

**Showed as** 605 of 3,253 pages failing on four healthy servers, at a backend that had been at 82% of its capacity.

**Cause.** An attempt at [hung-backend-asked-by-three](hung-backend-asked-by-three.md) had each asker fetch a key that its home declined.

**Fix.** That is undone, and such a key goes to its next home.

**Cost.** That bug is open again.

**Test.** `SickHomeTest.theCellStillFetchesEachKeyOnceWhileItsRouteIsCut`.
