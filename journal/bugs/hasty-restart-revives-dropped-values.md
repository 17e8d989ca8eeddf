# A restart that overlapped the old process revived dropped values

**Found by** an independent, model-run test of the sidecar. A server was started before its last process had exited, and so ran without shared memory. At the next restart, the first process's file was reattached, and 200 of 200 values that were dropped in between came back.

**Cause.** A process that could not lock the file left it alone.

**Fix.** It unlinks the file. The other process keeps its memory, and saves nothing. With peers, [the drop log](../drop-log.md) covers this too.

**Test.** `CacheMemoryTest.aSecondProcessStartsEmptyAndEndsTheFirstsFileButNotItsEntries`.

**Cost.** A second process that is started by mistake costs the first its next warm restart.
