# A full or read-only disk stopped the server from starting

**Symptom.** A server whose disk had been remounted read-only, or had lost its room, exited at every start. A failing disk should cost only hits.

**Cause.** Every error in opening the directory was taken for a mistake in `--disk`. A failed write can also truncate the log, after which other files may take its room.

**Fix.** If the directory already has a log, an error other than a refused permission or another server's lock is a failure of the disk. The server logs it, and runs without the disk.
The tests are `DiskOptionsTest.aDiskThatOnceWorkedAndCannotBeOpenedStopsNoStart` and `FileDeviceTest.anErasedFileWhoseRoomHasGoneIsAFailureWithNoLog`.
