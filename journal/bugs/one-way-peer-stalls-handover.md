# One peer that took no entries stalled everyone's handover

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** a healthy peer missing three quarters of its part, when another could not dial the server that was stopping.

**Cause.** The one scan waits while any peer's queue is full, and each batch to that peer took half a second to time out.

**Fix.** In a handover, a peer that has left two batches unanswered has its full queue discarded, unless every peer has.

**Cost.** A peer that pauses for over a second loses that part of the handover.

**Test.** `DeployTest.aPeerThatTakesNoEntriesHoldsUpNoOthers`.
