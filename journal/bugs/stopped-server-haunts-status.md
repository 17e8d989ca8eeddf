# A server that stopped while no controller ran is shown as unheard

**Found by** an independent, model-run test of the fixes to the controllers.

**Showed as** a warning and an alert for ten minutes, after a server and the only controller were stopped together.

**Cause.** Its last report reached nobody, and the next controller [inherits the list of servers](restart-forgets-lost-server.md).

**Fix.** Its peers saw it begin to hand over. They strike it from the list that they give to the next controller.

**Open.** A server that does not pool has no peers, and the list may come from another cell. That controller then hears just what it would
if the server had died with the last controller, and it must warn of a death. A second controller prevents it.

**Cost.** None.

**Test.** `FleetTest.peersTellTheNextControllerOfAServerThatStoppedWhileNoneRan`. `LostServerTest.aLoneServerThatStopsCleanlyWhileNoControllerRunsIsNotMissed` is
expected to fail.
