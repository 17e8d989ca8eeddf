# A server that stopped while no controller ran is shown as unheard

**Found by** an independent, model-run test of the fixes to the controllers.

**Showed as** a warning and an alert for ten minutes, after a server and the only controller were stopped together.

**Cause.** Its last report reached nobody, and the next controller [inherits the list of servers](restart-forgets-lost-server.md).

**Open.** To that controller it looks the same as a server that died with the last one. Leaving out servers that were not yet silent would end
this, and hide that death, which is worse. Peers that saw it hand over could pass the news on, but that was not built, and would not help a server that
does not pool. A second controller prevents it.

**Test.** `LostServerTest.norIsOneThatStopsCleanlyWhileNoControllerRuns`, which is expected to fail.
