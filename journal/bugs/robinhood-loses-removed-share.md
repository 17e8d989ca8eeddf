# Under `robinhood`, a removed backend's share was lost

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** hard limits that summed to half the cache, for good.

**Cause.** The tax only moves what is there, and nothing gave back the missing share. Adding a backend reset every share instead.

**Fix.** A new backend gets its configured share, and the others divide the rest in their present proportions.

**Cost.** None.

**Test.** `BaselinesTest.robinHoodKeepsItsProportionsAsBackendsComeAndGo`.
