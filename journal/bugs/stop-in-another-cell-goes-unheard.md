# A server that stopped cleanly in another cell was shown as unheard

**Found by** the project's own tests. It was a known issue of 0.7.0, and needs a stop while no controller runs.

**Cause.** A new controller takes one server's list of the fleet, and only the stopped server's own cell saw it go.

**Fix.** While any listed server has yet to be heard, each server that is given the list hands it back, less the peers that it saw stop.

**Test.** `LostServerTest.aServerWhoseStopOnlyItsOwnCellSawIsNotMissed`.

**Cost.** One more copy of the learned state is sent each second meanwhile.
