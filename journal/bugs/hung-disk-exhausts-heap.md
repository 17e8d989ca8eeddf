# A hung disk exhausted the heap

**Found by** an independent, model-run test of the disk. The server exited after 17,400 values of 58 KB that compressed forty times.

**Cause.** A packed value keeps its plain form, to spare its first reader the unpacking. The disk's queue counted only the packed bytes against its 24 MB, and kept both alive.

**Fix.** The shelf itself queues the value without its plain form, whoever packed it. The queues to peers hold copied bytes or keys, so they had no such mistake.

**Cost.** A value that is read while it is still queued is unpacked again.

**Test.** `DiskTest.aQueuedValueDoesNotKeepItsUnpackedFormAlive`.
