# After overlapping deploys, a lone app reattaches a cache that missed its invalidations

**Found by** a model-run test of the operator's routines.

**Showed as** 50 of 50 invalidated values served after a clean restart. Process B had started while A ran. C then started beside B and stopped, and B invalidated the keys and restarted.

**Cause.** B deleted A's file, and then ran with no file and no lock. So C made a new file and kept it, and nothing showed that B had outlived C.

**Fix.** Every process holds a shared lock on an empty file beside the cache's, for its whole life. A start keeps a cache only if it can first take that lock alone. Otherwise it shares the lock, and then deletes the cache's file. It costs one empty file.

**A first fix that was not enough.** At first only a process with no file took the lock. A model-run test then had B and C each start and stop beside A. B deleted A's file, and C made a new one, which missed A's invalidations.

**Tests.** `CacheMemoryTest.nothingIsKeptWhileAnEarlierProcessRunsWithNoFile` and `nothingIsKeptWhileAnEarlierProcessRunsWhoseFileWasDeleted`.
