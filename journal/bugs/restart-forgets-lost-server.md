# A restarted controller forgets a silent server

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** "2 of 2 servers heard", with no warning, while a third was paused.

**Cause.** A controller has no disk, and knows only the servers that have reported to it.

**Open.** Nothing has been tried. Servers could carry the roster, as they carry what the allocator has learned. The file's seeds will not
do, since one name may stand for many servers.

**Test.** `LostServerTest.aRestartedControllerStillMissesASilentServer`, which is expected to fail.
