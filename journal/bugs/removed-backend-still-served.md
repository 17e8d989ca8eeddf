# A removed backend was still served through peers

**Found by** an independent, model-run test of the Java API.

**Showed as** two thirds of lookups succeeding after `removeBackend`.

**Cause.** The removed backend kept its pool, and only its own fetcher refused.

**Fix.** Closing a backend takes it out of the pool. Leaving a cell also ends the waits for peers.

**Cost.** None.

**Test.** `RemovedBackendTest.aRemovedBackendsLookupsAreRefusedThoughAPeerStillHasIt` and `closingTheEngineEndsLookupsThatWaitForAPeer`.
