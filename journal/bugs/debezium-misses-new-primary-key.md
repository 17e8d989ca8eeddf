# Debezium's feed missed a primary key that moved

**Found by** a model-run test of the feeds. A deleted product was served for all 20 s that were watched.

**Cause.** The feed checks the replica identity again only when its sum of the catalog changes, and that sum had no row of `pg_index`.

**Fix.** It sums the indexes that are, or could be, a watched table's replica identity.

**Cost.** `REINDEX CONCURRENTLY` of such an index drops the entries.

**Test.** `ProbeTableTest.aPrimaryKeyThatMovesOffTheCachesKeyStopsTheFeed`.
