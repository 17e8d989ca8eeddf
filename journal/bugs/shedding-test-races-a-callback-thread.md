# A test of deadlines raced the thread that completes a lookup

**Found by** a run of all the tests.

**How it showed.** `SheddingTest.aPageThatBeganBeforeSheddingEndsByItsDeadline` found a lookup not yet done, though it had failed by the time the message was printed.

**Cause.** The test was wrong. `Page.ready` says that a lookup which another thread has claimed may not be done yet.

**Fix.** The test asks again until the same second is up. It does not wait on the lookups, since a waiting thread would end them itself.

**Cost.** None.
