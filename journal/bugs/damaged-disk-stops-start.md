# A damaged inode stopped every start

**Found by** an independent, model-run test of the disk. It cleared the inode of `cache.log`, and three starts of three exited with 2.

**Cause.** [The earlier fix](failed-disk-stops-start.md) asked `Files.exists` whether the directory had ever worked. That also answers no to any I/O error, so the damage was taken for a mistake in `--disk`.

**Fix.** A start is refused only on proof of a mistake: another server has the lock, or the last run had no disk and the directory is forbidden or surely has no log. A failure to delete an unused log no longer stops a server with `--state` either, since its note of the last run ends that log.

**Cost.** A server that had a disk, and is then given a wrong directory, logs an error and runs without a disk. It used to exit.

**Test.** `FileDeviceTest.aLogThatCannotEvenBeLookedAtIsAFailureOfTheDisk` and `DiskOptionsTest.aDiskWhoseDirectoryIsRuinedStopsNoStartAndUndoesNoDrop`.
