# Writes that committed inside an evicting method were not evicted with it

**Found by** an independent, model-run test of the cache annotations.

**Showed.** After an import was killed, every read of its saved rows was old.

**Cause.** Only the method's own transaction carried its evictions.

**Fix.** Each writing transaction that commits during the call carries them.

A statement in a `NOT_SUPPORTED` scope has no such hook, and has [a fix of its own](suspended-write-not-evicted.md).

**Cost.** If the key used `#result`, an inner commit [emptied the cache](audit-commit-clears-cache.md) at first.

**Test.** `BesideCaffeineTest.aWriteEndsAsWithCaffeineAndIsEvicted`.
