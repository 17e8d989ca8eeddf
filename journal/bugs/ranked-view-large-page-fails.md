# A ranking was still worked out for each key of a large batch

**Found by** an independent, model-run test of the PostgreSQL connector. It was never released.

**Showed as** 180 of 180 lookups timing out, in pages of 30 keys, with `rank()` over 30,000 rows. The query as written takes 33 ms.

**Cause.** The join tested `id = ANY(ARRAY[key])`, which cannot be hashed, so its cost grew with the batch. From about 8 keys it was [over twice one key's](grouped-view-scans-table-again.md), and was passed over just when it was needed most.

**Fix.** The join tests `id = key`, and both forms are weighed for 4 keys, whatever the batch. No lookup failed, and a page took about 50 ms.

**Cost.** None.

**Test.** `PlanTest.aViewThatNoKeyNarrowsIsWorkedOutOnceForALargeBatch`. `aViewThatNoKeyNarrowsIsWorkedOutOnceForTheBatch` now also asks for the row that it counts, since a merge join stops short of it.
