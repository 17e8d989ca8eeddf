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

## Spares that came while the cache filled

A later look found why those spares stay. A spare is credited with one in eight of its key's uses. While counts are small, a spare with one use looks just like a cold key's only entry, so the store evicts either.

These runs have 24 servers of 2 MB in three zones, and the keys above. They are scored from 60 to 100 s, with one seed.

| | fetches for each 100 lookups | slow pages |
| --- | --- | --- |
| As it is | 5.44 | 1.84% |
| The store guesses that an unused entry is worth an eighth of an entry with one use, not a half | 5.49 | 1.73% |
| A spare is credited only once its key has had 8 uses | 4.37 | 1.43% |
| [Only once its key has had 32](price-of-a-spare.patch) | 2.88 | 0.84% |
| Never | 2.83 | 0.83% |
| No spares | 2.51 | 0.66% |

The patch nearly cures the fetches, but the spares that it lets go are needed when a zone is lost. These are `lean-zone-loss`, with seed 1 alone:

| windows over, of 8; slow pages; fetches for each 100 lookups | as it is | with the patch |
| --- | --- | --- |
| It loses a zone | 0; 0; 8.51 | 1; 0.49%; 8.26 |
| As one cell, it loses a third of its servers | 2; 1.26%; 8.17 | 2; 1.33%; 8.15 |

A lost zone's window matters more than fetches that pass in some minutes, so the patch does not ship. We did not try the lost zone with 8 uses.
A cure must let the store learn spares' rates apart from other entries' rates, as it does for copies. That needs a third tier, and so a new format of the arena.
`ScarceSpaceTest.sparesThatCameWhileTheCacheFilledGoBeforeAKeysOnlyCopy` shows the bug, and is expected to fail. Its fleet makes 7.8 fetches, and 3.2 with the patch.

## What it costs

Whole scenarios that the change was not tuned on, as 0.9.0 and now. They also have the fixes to claims, fresh reads and [bursts](bursts.md).

| scenario | slow pages | p99, ms | fetches | bytes a lookup between zones |
| --- | --- | --- | --- | --- |
| A storefront with three kinds | 0.006%, 0 | 80, 80 | 9.17, 8.87 | 481, 528 |
| A lean fleet loses a zone | 0, 0 | 46, 57 | 8.40, 8.28 | 321, 343 |
| Two of its zones are cut | 0, 0 | 33, 30 | 8.39, 8.12 | 376, 428 |
| All its servers crash | 14%, 14% | 500, 500 | 11.1, 10.9 | 373, 384 |
| As one cell, it loses a third of its servers | 1.05%, 0.83% | 157, 128 | 8.35, 8.36 | |
