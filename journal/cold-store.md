# The store with cold processor caches

## The problem

Every earlier benchmark of the store ran flat out, with its tables and code in the core's cache. A real server wakes for one page,
among forty other processes. `./tailblame micro cold` imitates that: it writes over 8 MB before each page's reads, and again before its
misses are offered.

All figures are for `peak.yaml` (256 MB, 20 backends, 19% misses) on a 32-core Xeon virtual machine whose load average was 70 to 230.
Variants ran side by side, twice each. Times moved with the load, so the column to trust is an offer's time over a read's.

At first a read took 0.8 µs and an offer 6.3 to 6.9 µs. So the store cost 2 µs a lookup, and three fifths of that was admission.

| part | of the store's time |
| --- | --- |
| sampling for a victim | 19% |
| storing the new entry | 16% |
| `warm` | 16% |
| copying values out | about 14% |
| freeing the victim | 12% |
| the rest of a read | 8% |
| the sweep | 6% |

The profiler puts copies on a neighbouring frame, since they run in a stub. It blamed `Slab`'s constructor for 3%.

## What was tried

| change | offer / read | misses | kept |
| --- | --- | --- | --- |
| none | 8.0 to 8.25 | 19.37% | |
| Evict up to 8 victims from one sample | 6.7 to 6.95 | 19.32% | yes |
| and mask out the other tier's slots before ranking | 6.7 to 7.1 | 19.32% | no |
| and halve the sample | 6.25 to 6.55 | 19.53% | no |
| and admit a copy only at twice the victim's worth | 6.25 to 6.45 | 19.34% | no |
| the same at four times | 6.15 to 6.55 | 19.30% | no |

**Batches** share the cold tables among several victims, and let their entries be loaded together. They also need less sampling: the
least n of 16(n + 1) entries have the same mean rank as the least one of 32, so eight victims need 144 entries and not 256.
`micro eviction` agrees: `crowded` 37.36% before and 37.38% after, `orm-busy` within 0.04 points at three sizes, `web07` 54.11% and 53.75% at 6 MB and the same above.

I expected batches to halve the cost, and they took off 15%. Counting showed why: an offer still samples 14 buckets, since only about 1.3 of a bucket's
eight slots belong to the tier in question. That is arithmetic and not waiting. Masking first only traded it for mispredicted branches.

**A margin for copies** saves some 6% of an offer, which is under 0.1 µs a lookup. It would change how space moves between the tiers, which the
allocator models, and that was too much to risk for it.

**Loading long values in `warm`**, up to 4 KB of each, made reads slower: 0.92 to 0.94 µs with every line or every fourth, against 0.86 to 0.92.
Reads are unchanged in the end.

Nine offers in ten are stored, and nearly each evicts. The large saving left is to make fewer offers, which is the pool's choice.

## Interleavings

`ReaderInterleavingTest` has Lincheck race one read against a rewrite, a removal, a move, a split, a merge and a close. Lincheck 3.7 cannot look
inside a `VarHandle` on bytes, so those calls count as single steps, and it does not switch threads in the middle of a value's copy.
To see whether 150 interleavings are enough, I broke the store four ways:

| fault | caught by |
| --- | --- |
| The reader does not check the version. | rewrite, removal, move, close |
| A miss does not check the layout. | split, merge |
| A moved entry is published before it is copied. | move |
| Closing does not advance the versions. | close |
