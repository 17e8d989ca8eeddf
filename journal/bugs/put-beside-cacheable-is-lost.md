# A put beside a cached method was lost

**Found by** a model-run test of plain Spring apps.

**Showed.** 0 of 20 login codes that `@CachePut` had stored were accepted.

**Cause.** Any cache that a `@Cacheable` named was taken to hold copies, and each put became an eviction.

**Fix.** The instance that makes a put [reads it back](../spring-puts.md). If no cached method of the cache has a source, the put stays as it would on Caffeine.

**Cost.** See that entry. **Open:** a put that differs from a real source, outside a transaction's `@CachePut`, ends within 2 s. The log says so once.

**Test.** `PutsTest` and `SourceSearchTest`. `aPutByHandThatDiffersFromItsSourceOutlastsTheBound` is expected to fail.
