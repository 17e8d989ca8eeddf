# A write at start-up evicts nothing under the app's own KeyGenerator

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** Another instance was still stale after 20 s.

**Cause.** The key is left to Spring, whose interceptor does nothing until all beans are made.

**Fix.** A key is left to Spring only if its interceptor was seen to resolve that call's caches. Otherwise the write evicts the whole cache, in its own transaction.

**Cost.** Each such write at start-up empties the cache on every instance.

**Test.** `UnknownKeysTest.aWriteAsTheAppStartsEvictsEveryKey`.
