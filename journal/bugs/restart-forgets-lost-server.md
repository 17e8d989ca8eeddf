# A restarted controller forgets a silent server

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** "2 of 2 servers heard", with no warning, while a third was paused.

**Cause.** A controller has no disk, and knew only the servers that had reported to it.

**Fix.** The list of servers travels with what the allocator has learned, which servers keep for the next controller. Each has the time since it
was heard, so it is still forgotten after 10 minutes. The file's seeds would not do, since one name may stand for many servers.

**Cost.** The control link is in format 4. A server that [stops cleanly with nobody to hear it](stopped-server-haunts-status.md) is shown as unheard.

**Test.** `LostServerTest.aRestartedControllerStillMissesASilentServer` and the three after it.
