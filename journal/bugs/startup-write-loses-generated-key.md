# A write at start-up evicts nothing under the app's own KeyGenerator

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** Another instance was still stale after 20 s.

**Cause.** The key is left to Spring, whose interceptor does nothing until all beans are made.

**Fix.** None has been tried, and there is no test yet. Until then, such a key could evict the whole cache.
