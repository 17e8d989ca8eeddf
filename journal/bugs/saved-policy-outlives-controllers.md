# A saved policy ruled with no controllers listed

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** a new backend that was never cached: 200 lookups of one key made 200 fetches.

**Cause.** The saved hard limits were applied, and nothing could ever replace them.

**Fix.** With no controller listed, the saved policy is ignored.

**Cost.** None.

**Test.** `FleetTest.aSavedPolicyIsIgnoredOnceNoControllerIsListed`.
