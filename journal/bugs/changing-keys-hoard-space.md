# A slow backend whose keys change more often than they are read takes space that cannot help it

**Found by** an independent, model-run test of the allocator. It held two thirds of the cache, and hit 11%.

**Cause.** The store's ranking appears to count uses that missed because the key changed.

**Open.** No fix has been tried. Scale the miss cost by the part of uses that find the key unchanged. A test of miss costs on `ToyFleet` did not show the bug, so a test may need a real store.

No test shows the bug yet.
