# With several cells, a server that stopped while no controller ran can be shown as unheard

**Found by** an independent, model-run test of the fix of [stopped-server-haunts-status](stopped-server-haunts-status.md).

**Showed as** that warning, in a fleet of two cells.

**Cause.** Only the server's own cell saw it stop, and the next controller takes the newest list from any server.

**Open.** No fix was tried. The controller would have to hear from every cell.

**Test.** `LostServerTest.aServerWhoseStopOnlyItsOwnCellSawIsNotMissed` is expected to fail.
