# A get with a loader ignored the grid, so the next put overwrote its row

**Found by** an independent, model-run test of the fixes to Spring's managers and write-through caches.

**Showed.** All 20 rows lost their earlier contents.

**Cause.** [The first fix](put-deletes-map-stores-rows.md) passed on only `get(key)`.

**Fix.** The app's own `get(key, loader)` goes to the grid too.

**Cost.** Those values have no bound.

**Test.** `WriteThroughTest.aGridsRowOutranksTheLoaderThatTheAppPasses`.
