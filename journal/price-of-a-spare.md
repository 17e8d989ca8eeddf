# The price of a spare

[One route](one-route.md) gave spares to every backend among cells, on the guess that they displace only other copies. Where the keys just fit, [they displaced only copies](bugs/spares-crowd-out-only-copies.md) in the other sense.

The docs said that a store values a spare at an eighth, and a cell's copy at a sixteenth. In a cell of two it was over half, since the server's own pages were never discounted.

## Options

These runs simulate six servers of 8 MB in three zones, with 9,000 keys of 4 KB. All figures here are from one seed.

| | fetches for each 100 lookups | slow pages |
| --- | --- | --- |
| 0.9.0 | 4.45 | 1.49% |
| No spares for a backend that is short of space, as in one cell | 1.63 | 0.56% |
| That rule at a tenth of its weight | 4.45 | 1.49% |
| A cold spare must be worth eight times its victim | 2.35 | 0.77% |
| Count one in 4 of a server's own uses of another cell's key | 1.47 | 0.46% |
| One in 16 | 0.81 | 0.31% |
| One in 16, and no spares when short of space | 0.10 | 0.02% |
| **One in 16, and eight times its victim** | 0.32 | 0.11% |

We expected spares to be the whole cause. The larger part was the undiscounted uses, which cells' plain copies had too.
The rule for backends that are short of space is best here, but it is the rule that once made a lost zone cost 1.8% of pages. So we left it out. It was this:

```diff
--- a/core/src/main/java/io/tailblame/internal/peer/Redundancy.java
       hits += (double) (ownHits - countedOwnHits);
-    } else {
-      fetches += (double) (CAPACITY_MISS_WEIGHT * (capacityMisses - countedCapacityMisses));
     }
+    fetches += (double) (CAPACITY_MISS_WEIGHT * (capacityMisses - countedCapacityMisses));
```

## Other shapes

The same keys and total memory. Figures are fetches for each 100 lookups.

| servers, zones | 0.9.0 | now | with no spares at all |
| --- | --- | --- | --- |
| 3, 3 | 1.76 | 0.04 | |
| 4, 4 | 4.56 | 0.09 | |
| 6, 2 | 5.33 | 0.80 | |
| 12, 3 | 4.98 | 1.33 | 0.54 |
| 24, 3 | 6.55 | 4.54 | 1.93 |
| 24, 3, after 400 s | 5.41 | 2.16 | 1.24 |
| 6, 1 | 3.35 | 2.64 | 1.64 |

Spares still cost fetches, most of all those that came free while the cache was filling. The store cannot tell them from other entries, and they go only as it turns over. A margin of 64 made the row of 24 servers 2.72; we kept 8, which is what a spare is said to be worth.

With 12 servers, we also replaced three, renewed 30% of the keys and slowed the backend twofold, all at once. Fetches fell from 12.6 to 8.5, and slow pages from 25.5 to 23.5%. Failed pages rose from 8.8 to 9.9%.

## What it costs

Whole scenarios that the change was not tuned on, as 0.9.0 and now. They also have the fixes to claims, fresh reads and [bursts](bursts.md).

| scenario | slow pages | p99, ms | fetches | bytes a lookup between zones |
| --- | --- | --- | --- | --- |
| A storefront with three kinds | 0.006%, 0 | 80, 80 | 9.17, 8.87 | 481, 528 |
| A lean fleet loses a zone | 0, 0 | 46, 57 | 8.40, 8.28 | 321, 343 |
| Two of its zones are cut | 0, 0 | 33, 30 | 8.39, 8.12 | 376, 428 |
| All its servers crash | 14%, 14% | 500, 500 | 11.1, 10.9 | 373, 384 |
| As one cell, it loses a third of its servers | 1.05%, 0.83% | 157, 128 | 8.35, 8.36 | |
