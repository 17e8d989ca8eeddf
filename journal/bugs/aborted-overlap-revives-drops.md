# After overlapping deploys, a lone app reattaches a cache that missed its invalidations

**Found by** a model-run test of the operator's routines.

**Showed as** 50 of 50 invalidated values served after a clean restart. Process B had started while A ran. C then started beside B and stopped, and B invalidated the keys and restarted.

**Cause.** B deleted A's file, and then ran with no file and no lock. So C made a new file and kept it, and nothing showed that B had outlived C.

**Fix.** A process that cannot use its file holds a shared lock on an empty file beside it, and then deletes the cache's file. A start takes the cache's file first, and then looks for that lock. So one of the two always sees the other. It costs a start one look at the directory.

**Test.** `CacheMemoryTest.nothingIsKeptWhileAnEarlierProcessRunsWithNoFile`.
