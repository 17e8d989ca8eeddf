# A restart undid a drop that a failed disk never got

**Found by** a model-run test of the disk. A lone server's file system failed, so its drops were `NOTDURABLE`. A clean restart then served 200 of 200 old values.

**Cause.** Shared memory counted only the syncs that had ended, and a server with no pool has no log of drops to make them again.

**Fix.** Such a drop raises the count in memory to that of the next sync. A disk with fewer syncs is emptied.

**Cost.** A server with no pool that is killed between a drop and its sync loses its disk's values.

**Test.** `QuarantineTest.aRestartDoesNotUndoADropThatTheDiskOfALoneServerNeverGot`.
