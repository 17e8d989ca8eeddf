# With a CacheLoader, a transaction's evictions took quadratic time

**Found by** an independent, model-run test of the connectors and Spring apps.

**Showed.** An import of 40,000 rows reached its transaction's 60 s timeout. It was never released.

**Cause.** Each eviction added a hook to the transaction, and Spring sorts all hooks whenever it lists them.

**Fix.** A transaction has one hook for them all.

**Test.** `AppLoadersTest.furtherEvictionsAddNoHooksToTheirTransaction`.
