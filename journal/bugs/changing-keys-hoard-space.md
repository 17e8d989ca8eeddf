# A slow backend whose keys change more often than they are read takes space that cannot help it

**Found by** an independent, model-run test of the allocator. It held two thirds of the cache, and hit 11%.

**Cause.** The store's ranking counts uses that missed because the key changed.

**Fix.** The cost that servers are given is scaled by the part of repeated uses that find their key unchanged.

**Test.** `DisturbanceTest.aSlowBackendWhoseKeysChangeBeforeTheyAreReadAgainLeavesTheSpaceToOthers`. It needs a real store: `ToyFleet` did not show the bug.

**Cost.** The part is one for the whole backend. If only its hottest keys miss for their changes, its cold keys are priced too low by that factor.
