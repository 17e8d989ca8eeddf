# A cut-off server's disk confirms a drop alone, and can then be lost

**Found by** a model-run record of a fleet under faults, on the release's code.

**Showed.** A server with a disk was cut off from all its peers, and answered `OK` to four drops. It was then killed, and came back with an old disk and no memory. All four servers gave 15 stale answers, up to 110 s later. A script then had 30 of 30 dropped values served on each of three servers, as in 0.9.0. With no `secret` or `disk_key`, a power cut of that one server is enough, since its disk then starts empty.

**Cause.** After 100 ms, one disk is enough for a confirmation. A server with no disk would have answered `NOTDURABLE`. The promise excepts a drop whose every hearer loses its cache, but here one machine is enough for that.

**Tried, and not kept.** [A patch](../cut-off-disk-confirms-alone.patch) also waits for a peer's acknowledgement, as a server with no disk does. It passes this bug's test. But `PowerCutTest.aPeerThatRemovesABackendAndAddsItAgainStillHasItsDrops` then fails, since a server whose only peer has just lost power must confirm, and it cannot tell that from a cut. And by a reading of the code, the patch covers only the first seconds of a cut: once its links have closed, a server has no peer to wait for.

**Test.** `QuarantineTest.aDropThatACutOffServerConfirmsOutlivesThatServersDisk` is expected to fail.
