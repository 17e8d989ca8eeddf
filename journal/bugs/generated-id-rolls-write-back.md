# A key that existed only after the flush rolled the write back

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 20 of 20 writes with `@CachePut(key = "#result.id")` failed.

**Cause.** The key was evaluated inside the transaction, before JPA gave the id, and its exception escaped.

**Fix.** An early evaluation that fails evicted the whole cache at first. The commit now carries [a hold](apps-code-runs-before-commit.md), and Spring gives the key.

**Cost.** Each such write takes a second transaction.

**Test.** `BesideCaffeineTest.aWriteEndsAsWithCaffeineAndIsEvicted`.
