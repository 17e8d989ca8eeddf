# A put outlived a write that its own request had made

**Found by** a model-run test of plain Spring apps, before the release. 0.9.0 stored no puts, and so did not have it.

**Showed.** One request read a JPA entity, ran an `UPDATE` under `@CacheEvict`, and then called a `@CachePut`, which got the old entity from the open session. 10 of 10 products were still stale 15 s later. Caffeine does the same.

**Cause.** A put must outlast its own eviction, so it passed over every drop that its thread had made.

**Fix.** It lasts only if its key was not dropped between its request's start and its own call's. Otherwise it is an ordinary put, which is read back within the bound and never renewed.

A second model-run test found that 141 of 144 such cases then held. In the rest the evicting method had thrown, and its transaction went on. Such an eviction waits for the commit, so it is now noted when it is made.

**Cost.** A request's second put of one key does not last. Nor does a job's within an hour. Keys share 1,024 slots, so a job that puts thousands keeps few of them, and the cached method loads the rest. `aTransactionsPutIsReadBackUntilAnotherInstanceWrites` now makes its two puts in two requests.

**Test.** `PutsTest.aPutDoesNotLastIfItsOwnThreadWroteItsKeyEarlierInItsRequest`, and `norIfThatWritesMethodThrewAndItsTransactionWentOn`.
