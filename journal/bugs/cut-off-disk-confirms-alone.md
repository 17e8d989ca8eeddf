# A cut-off server's disk confirms a drop alone, and can then be lost

**Found by** a model-run record of a fleet under faults, on the release's code.

**Showed.** A server with a disk was cut off from all its peers, and answered `OK` to four drops. It was then killed, and came back with an old disk and no memory. All four servers gave 15 stale answers, up to 110 s later.

**Cause.** After 100 ms, one disk is enough for a confirmation. A server with no disk would have answered `NOTDURABLE`. The promise excepts a drop whose every hearer loses its cache, but here one machine is enough for that.

**Open, and not tried.** A server that has running peers could wait for one of them, as a server with no disk does. That was found too late to test.

**Test.** `QuarantineTest.aDropThatACutOffServerConfirmsOutlivesThatServersDisk` is expected to fail.
