# Fetches whose connection broke used up the source's concurrency

**Found by** an independent, model-run test of the fixes to the core and the Java API.

**Showed as** 1,156 of 6,480 good lookups timing out, while one request in ten had its connection closed. 0.5.0 failed none.

**Cause.** The new cap on a source's concurrency was also applied to all outstanding keys, and a lost key stays outstanding for its lifetime though its connection is free.

**Fix.** Only open batches count against the source.

**Cost.** None.

**Test.** `SourceConcurrencyTest.aBrokenConnectionMakesRoomForOtherKeysAtOnce`.
