# Two edits by rename were taken for a write in place

**Found by** an independent, model-run test of the operator's tools. It was never released.

**Showed as** 100 of 100 keys fetched again, after `sed -i` had run twice and added a line to the last backend.

**Cause.** The fix for [half-written files](half-written-source.md) tells a write in place by the file's inode. The second rename got the
first file's inode back.

**Fix.** The watcher keeps the file that is in force open, so its inode cannot be given to another. [No simpler rule](appended-line-fails-lookups.md) was found.

**Cost.** One open file. In a file with no final newline, a rename that lengthens the very last value still acts at once, since it is just
what mending a cut file looks like.

**Test.** `FleetWatcherTest.noNumberOfRenamesIsTakenForAWriteInPlace`, which can fail only on a file system that reuses inodes, and `theFileInForceIsHeldOpenUntilAnotherIs`,
which can on any under Linux. On ext4 both fail when the file is not held.
