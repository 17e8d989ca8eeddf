# A drop's time on the wire was added to its 2 s

**Found by** an independent, model-run check of clients' records across zones. With a link stalled for 1.2 s, old values were served up to 2.66 s after the drop.

**Cause.** The receiver dated a drop by its age when it was sent.

**Fix.** The receiver allows 250 ms for each hop. If the answer shows that a frame may have taken longer, the sender sends those drops again as overdue, and their values end at once.

**Also considered.** Ending every dropped value at once would cost hot keys their hits.

**Test.** `DropDeliveryTest.aDropsTimeOnTheWireCountsTowardsItsTwoSeconds`.

**Cost.** A dropped value is refreshed 250 ms sooner for each hop.
