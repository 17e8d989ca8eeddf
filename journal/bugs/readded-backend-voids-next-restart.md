# A backend that had been removed and added again lost its entries at the next restart

**Found by** an independent, model-run test of the fix of [older-kept-cache-undoes-drops](older-kept-cache-undoes-drops.md), which caused it. It was never released.

**Showed as** a kept cache being given up, if a peer's log of drops had wrapped. No value was wrong.

**Cause.** The backend's entries took a new id, which peers first saw after the restart, and took for an older cache's.

**Fix.** A backend keeps its id for the life of the process.

**Cost.** None.

**Test.** `DropNewsTest.aBackendThatWasRemovedAndAddedAgainLosesNothingToOlderDrops`.
