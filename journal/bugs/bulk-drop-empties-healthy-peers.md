# A bulk of drops emptied the backend on healthy peers

**Found by** an independent, model-run test of the core under faults. After 200,000 drops with no fault, peers reset the backend in 8 of 8 runs.

**Cause.** Frames overtake each other when a backlog moves them to the spare link. An acknowledgement that came out of order was ignored. So the sender went back to resend what its log no longer had, and reported a loss.

**Fix.** A cursor remembers the ranges that were acknowledged early. Keeping drops on one link would not do, since an acknowledgement takes whichever link the last request came on.

**Test.** `DropLogLimitsTest.aBulkOfDropsWhoseFramesOvertakeEachOtherCostsNoOtherEntry`.

**Cost.** One map entry for each frame that is ahead of a gap.
