# An audit row's commit cleared a whole cache

**Found by** an independent, model-run test of the Spring, HTTP and gRPC fixes.

**Showed.** Each call of a method with the key `#result.id` emptied the cache on every instance, if it wrote an audit row in `REQUIRES_NEW`.

**Cause.** [An inner transaction carries its method's evictions](inner-commit-not-evicted.md), and a key that was not yet known stood for every key.

**Fix.** The inner commit carries a hold instead, and the method's evictions carry its release. In between, readers take no newer evidence, so entries end within the bound. A hold that is neither released nor repeated for 10 s clears the cache. If only a condition uses `#result`, the key itself is evicted.

**Weighed, not built.** Carrying nothing is stale when the inner transaction is the real write, and the method is slow or crashes.

**Cost.** One more row. Such a method that throws still clears the cache, since it never has a key. An instance of 0.7.0 ignores holds.

**Test.** `LateEvictionsTest.anAuditRowInAMethodWhoseKeyIsItsResultEvictsOnlyThatKey`, with `anInnerWriteIsSeenBeforeItsMethodHasAResult` and `HoldsTest` for freshness.
