# A drop through a backend that had been removed was lost

**Found by** an independent, model-run reading of the code.

**Cause.** The pool logged a drop only if it had a backend of that name. If the backend had been added again, peers heard the drop, but the new backend on the same server did not.

**Fix.** The drop is always logged, and is applied to whichever backend now has the name.

**Cost.** None known.

**Test.** `DropDeliveryTest.dropsThroughABackendThatHasBeenRemovedStillCount`.
