# A hung disk could hold up a page's thread, and held up a start for 84 s

**Found by** a model-run review of the code. It was not seen on a real disk.

**Cause.** A read was handed to the kernel on its caller's thread, where the file system may have to read its own map first. A start waited as long for a disk that hung as for the longest recovery of its size.

**Fix.** A thread of the disk's starts each read. A start gives up once the recovery has made no progress for 20 s. Serving while the disk recovers was not built: what shared memory may serve depends on the disk's notes, so the engine needs those first.

**Cost.** About 15 µs of processor time and 0.1 ms for each read at 2,000 a second. [The log's entry](../disk-log.md#reads) has the table.

**Test.** `KernelReadsTest.theCallerGoesOnWhileTheKernelHangsInStartingItsRead` and `DiskOpenerTest`.
