# Writes that committed inside an evicting method were not evicted with it

**Found by** an independent, model-run test of the cache annotations.

**Showed.** After an import was killed, every read of its saved rows was old.

**Cause.** Only the method's own transaction carried its evictions.

**Fix.** Each writing transaction that commits during the call carries them.

**Still open.** A statement in a `NOT_SUPPORTED` scope commits by itself, with no hook, so it is evicted only when the method ends. `watch` covers it.

**Cost.** If the key uses `#result`, an inner commit empties the cache.

**Test.** `BesideCaffeineTest.aWriteEndsAsWithCaffeineAndIsEvicted`; expected to fail, `aWriteThatSuspendsItsMethodsTransactionCommitsWithAnEviction`.
