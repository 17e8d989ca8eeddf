# A disk that missed a run brought dropped values back

**Found by** a model-run test of the disk. A server booted once with its SSD unmounted, and confirmed drops on a new log under the mount point. The next boot served 200 of 200. In `run-without-disks-loses-drops`, a fleet with no `--state` ran without `--disk`, with the same result.

**Cause.** The state directory knew a disk only by its path, and was optional.

**Fix.** Each run leaves a random mark in its state directory, on its disk and in its shared memory. A tier with another mark is emptied. That also ends a cache in a tmpfs that one run did not mount. A file with `disk` now needs `--state`: with no third place, a run without the disk writes nothing that lasts. We did not give `--state` a default, since a container's home directory does not last, and every start would then empty the disk.

**Cost.** Servers with a disk and no `--state` must be given one. An old copy of a disk is discarded even if peers could have mended it. So is the disk of a process that is killed between marking its state directory and its first sync.

**Test.** `QuarantineTest.aDiskThatWasNotMountedForOneBootIsEmptied`, `sharedMemoryThatWasNotMountedForOneRunIsEmptied`, and three in `DiskOptionsTest`.
