# A restart during a DNS fault ended a server for good

**Found by** an independent, model-run test of the operator's tools.

**Showed as** Exit code 2 while the host's own name did not resolve, which the systemd unit never restarted.

**Cause.** The default id and the address for peers both looked the name up. The unit took code 2 for a lasting mistake, though a port, a name, a disk or a half-written file can each fail one start.

**Fix.** On Linux the name is read from the kernel, and the address falls back to the interfaces. The unit restarts at every exit.

**Cost.** With a wrong file the unit starts and fails every second or two, until the file is mended.

**Test.** `StartAndStopTest.aHostWhoseNameDoesNotResolveStillStarts`, and `scripts/test-archive`.
