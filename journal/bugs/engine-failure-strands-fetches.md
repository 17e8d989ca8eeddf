# A failure inside the engine could strand fetches

**Found by** a model-written review of the code.

**Showed as** nothing in a real run. In tests, a key whose value could not be stored was never fetched again, and one broken feed stopped the ticks of later backends.

**Cause.** Work that had been decided under a lock was skipped if anything threw before it ran. Waiters' callbacks and the log were also called under locks that lookups need.

**Fix.** That work always runs, each backend ticks by itself, and callbacks and log lines wait until the locks are released.

**Cost.** None.

**Test.** `EngineTroubleTest.aKeyThatCouldNotBeStoredIsFetchedAgain` and `oneBackendsBrokenFeedDoesNotStopTheOthers`, and `RemovedBackendTest.aRemovedBackendsWaitersAreToldOutsideTheEnginesLock`.
