# How entries lie in the arena

## The problem

One arena has to serve 64 B values beside 1 MB ones, in caches from 32 MB (40 owners: 20 backends, two tiers) to 32 GB,
with at most 32 B of overhead an entry, 90% of it live, and reads that take no lock. Two demands pull against the usual
designs. When a share shrinks, the *least valuable* bytes must go. And the best eviction rule for this traffic keeps
almost everything that it has, for a long time, and lets little in ([eviction](eviction.md)).

## Options

| option | verdict |
| --- | --- |
| A log of segments, cleaned oldest first, with survivors written again (as in Segcache) | The first plan; not built. At 90% live, freeing one byte means copying about nine, each with an index update that is a cache miss. Cleaning less means evicting by age, which is the rule that loses. |
| Chains of equal blocks | Not built. No one block size gives 32 B of overhead at 64 B and a fast copy at 1 MB. |
| Slab classes with free lists (as in memcached) | Not built. Holes pin their pages, so moving space between backends needs a mover, or evicts whatever shares the page. |
| Slab classes kept dense: the last entry moves into each hole | Built (commit 7c4a4d2). |
| Entries on the heap, in Caffeine | Built as the rival: see [arena or Caffeine](arena-or-caffeine.md). |

The first three were ruled out by arithmetic, not by measurement.

A dense slab is an array of equal entries laid over small segments. Evicting any entry costs one copy, and a segment
comes free as soon as the array's end leaves it. There is never any garbage, so how full the arena is does not depend on
churn. The price is rounding, 2% on average with 16 classes to a doubling, and half a segment for each slab in use. That
second cost is why segments are tiny (512 B in a 32 MB cache) and entries span them.

An index slot is 64 bits: tag, slab, ordinal and 12 bits of history. The slab gives the size, so eviction ranks eight
keys for each cache line without touching an entry. A slot that would be empty holds a ghost.

## What went wrong

**A read could return another key's value** (fixed in a782007). Readers validate with a version counter chosen by the
key's tag. The first reader matched the key and then loaded the slot a second time. When a full bucket displaces a
slot, the version advances *before* the old position is reused, so the second load could find a key with another tag,
whose arrival the reader was not watching. Three multi-threaded tests passed; a review of the code found it. A test with
four buckets kept nearly full then failed in 0.06 and 0.22 s. The reader now decides everything from one load. The
lesson is that a stress test has to make the rare path the common one.

**One move was not enough to make room in a bucket.** With 8,000 keys coming and going in a nearly empty arena, two were
evicted because both of their buckets, and all 16 alternatives, were full. Chains of two moves fixed it.

**The index doubled and halved for ever** (fixed in b59683b). With tiny entries, doubling takes so much of the arena
that the evictions bring the load under the mark for halving. I swept the capacity in steps of 4%: 4 of 8 steps
oscillated with 16 B values and 1 of 8 with 64 B, at 1,040 to 1,260 ns a lookup against 320 to 490 ns. Halving now waits
until the entries that would refill the freed space would fit too. In those bands the index rests at a load of 0.33 to
0.39, and overhead with rounding is 38 to 41 B. Spiral hashing would hold the load level and avoid this; I did not build it.

**Prefetching key by key did almost nothing** (replaced in b2aad3b). A dependent load from memory costs about 260 ns on
this machine and an independent one 9 ns. The first interface touched each key's bucket and then each key's entry, but
one touch was some 150 instructions, so only about two were in flight at once, and they were half of the profile. Now each link of the chain (bucket,
second bucket, slab, segment table, the entry's lines) is a short loop over the whole page. Hits went from 6.5 to 9.8
million a second on four threads of a busy machine.

## A race in counting uses

A reader's compare-and-swap could land in memory that the index had given back. See [known-R10-use-counter](bugs/known-R10-use-counter.md).
