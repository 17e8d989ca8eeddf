# Evictions made just before the commit were not in the transaction

**Found by** an independent, model-run test of the cache annotations.

**Showed.** After three kills, up to 8 of about 500 sold products stayed in stock.

**Cause.** The rows were inserted in the first hook, so later evictions followed the commit.

**Fix.** They are inserted after all hooks, and at once during JPA's flush.

**Cost.** Each eviction during a flush has its own savepoint.

**Test.** `BesideCaffeineTest.aWriteEndsAsWithCaffeineAndIsEvicted`, `CacheableTest.anEvictionDuringTheCommitsOwnFlushCommitsWithTheWrite`.
