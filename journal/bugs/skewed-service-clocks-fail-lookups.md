# Instances whose clocks differed were taken for a cache

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** 41 of 174 pages failing, with two instances 3 s apart.

**Cause.** A key that had the same `Date` as 2 s before was refused as cached.

**Fix.** That check is gone.

**Cost.** [Hidden caches](known-R3-hidden-cache.md) stay as they were.

**Test.** None, since the code is gone.
