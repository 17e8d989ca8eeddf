# One old hung fetch kept later ones from ending

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** 4% of pages failing long after a stall, once `fetch_lifetime` had been lowered.

**Cause.** Batches were expired, and let go of, only in the order in which they were sent.

**Fix.** Each is judged by its own lifetime, and let go of when it ends.

**Cost.** None.

**Test.** `EngineTroubleTest.aFetchWithALongLifetimeDoesNotKeepLaterOnesFromEnding`.
