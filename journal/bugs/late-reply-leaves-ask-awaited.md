# An ask whose first reply came late was awaited for good

**Found by** the simulation of a cell, when a change to drops gave one seed other faults. Ten seconds after the last fault, one server still pinged a healthy peer 36 times a second.

**Cause.** An ask stays awaited until its first reply, even if all its searches have left, since that reply still crosses the link. Nothing then made it due for another look. If the peer's fetched values never followed, the server kept the ask, and pinged the peer as one that is fetching for it.

**Fix.** The first reply makes such an ask due at once, and it is then let go.

**Test.** `CellSimulationTest.doesSoWhenEachDirectFeedHasItsOwnEpoch`, with seed 11.
