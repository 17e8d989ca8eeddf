# Embedded speed: where a lookup's time goes

## The problem

Hits were 2.8 times as fast as Caffeine's, but with 10% misses we were only level (5.4 million lookups a second against 5.1), which
put a miss at 10 µs. Through `Page.get`, 20 KB hits were 0.56 of Caffeine's. Our guess for the first was the lock that each backend
has, in the store and in the flight table, and the plan was to split both by key.

Trial figures below are from four cores of a busy machine, where one run can differ from the next by half. So variants ran in one
process, in turns of 50 ms, and we compared medians of 20 to 90 turns.

## The guess was wrong

In a profile of four threads, waiting for locks was 8% of a miss. The rest was flat: by our count some thirty cache lines, each last written by
another core. No lock was split, and the freshness rules stand as they were.

Plotting the rate against time showed the larger thing. For the first seconds the cache was filling, then the compiler was redoing the
paths that eviction had just begun to use, and then the store had to learn that new keys never came back. The rate went 1.3, 1.2, 1.8,
3.2, 1.5, 2.0, 3.7, 4.5 and on to 5.9 million, as evictions for each miss fell from 46% to none. The benchmark ended inside that stretch.

It would be as misleading to show only the end, where the store declines nearly every miss. In one longer run it went back to storing
half of them: when a new key and the cheapest old one are both worth nothing, the comparison is noise. So the benchmark now has three
rows: the old one ("at first"), the settled one, and one in which every miss must be stored ("rewritten").

## What was tried

| change | result |
| --- | --- |
| A miss's six counters kept for each thread; no visit to the refetcher's lock when nothing waits; the count of writes moved off the readers' cache line (302dadc) | Kept. On eight threads, settled: 7.1 to 7.8 million in the only pair of runs that the host left alone, which is within the noise. |
| Load each entry of a page in one go, where we had gone over all entries once for each cache line; look at each bucket once (e83848b) | Kept. Hits at 200 B: 7.5 to 8.9 million. |
| Load only the first 32 B of a long entry ahead, not 512 B (same commit) | Kept. Hits at 2 KB: 4.2 to 5.2 million. |
| Load 1 KB or all of a 2 KB entry ahead | 3.8 and 2.9 million, against 4.7. The processor's own prefetcher does it better, during the copy. |
| Touch a 20 KB value every 64 B to 4 KB before copying it | Nothing, in C: 2.0 to 2.7 µs either way. That is one core's bandwidth. |
| A second read path for entries within one segment, which works out the address once and not five times | 10.1 against 10.2 million. Dropped. |
| Decline a write without the lock, or hand writes to another thread as Caffeine does | Not built. The first saves two cache lines of the thirty. The second keeps fetched values on the heap for longer, and takes from the store its lack of threads, which the simulator needs. |

At 20 KB both caches wait for memory, and a miss costs both the making of the value. Twice Caffeine's rate with misses would be more
than we reach with none.

## The typed API

`Page.get` made an array for each hit. At 20 KB that is a write to cold memory, and a later read from it, on top of the read from the
arena. Most codecs only parse the array and drop it, so they can now borrow a buffer that the thread reuses: 0.8 to 1.4 million hits a
second. The buffer is a copy, and not a view of the arena, because a read is validated only after it is done: a codec must never see torn bytes.
`Codec.bytes()` has to make its array, and gains nothing. Caffeine hands out the one that it holds, which a cache outside the heap cannot.

`getAll` still makes arrays. To lend one buffer it would have to decode between lookups, either under the page's lock, which the timer
needs, or outside it, which lets the timer split the batch.

A page with a miss also set a 1 ms timer and cancelled it. That timer was always the next one due, so each page woke the timer's thread.
Pages now share one.

## Attribution

We had measured its cost by doing it twice and comparing rates, and got 9%, 6% and 1% in three runs. It is now timed directly, around the second
copy. That errs high, since the copy has caches of its own to miss and overlaps with nothing: at 200 B it gave 4% where a profile gave 2.4%.

It also showed what the old way had hidden. The sampler follows up to 6,144 keys of a backend, so the fewer the keys, the more lookups are
sampled, and each took its lock and missed in its table. With 60,000 keys a backend that was 6.1% of a page. Hits now wait with their
thread and are counted 64 at a time (dbba509): 3.1%. With 6,000 keys, all of them sampled, it stays near 4%, even at 20 KB. Sampling
fewer would cure that, and cost the allocator precision to save 5 µs a page, so we did not.

## Pauses while space moves

Under G1, p99.9 of hits was 1.8 to 2.7 ms. We suspected garbage from the hits. It is about a fifth of what is allocated; the rest comes with fetched
values. And there was only one collection every two seconds. But each took 3 ms, and 0.1% of two seconds is 2 ms. It copied the same 3 MB of survivors
every time, until they were fifteen collections old, and could wake 23 threads to do it.

| 32 GB, 2 KB values, a quiet machine | usual pause | longest | p99.9 of hits |
| --- | --- | --- | --- |
| G1, aiming for 5 ms | 3 ms | 6 ms | 1.75 ms |
| with tenure after two collections, 8 MB regions, four threads, a fixed heap on huge pages | 1.4 ms | 11 ms | 0.24 ms |
| the same at 20 KB | 1.4 ms | 14 ms | 1.3 ms |
| ZGC | | 1 ms | 0.19 ms |

Those two G1 runs did not touch the heap at start. Touching it has a trap: with `-Xms` below `-Xmx`, G1 grows the heap inside a pause and touches
all the new part there, which once took 230 ms. With the whole heap touched at start the longest pauses were 5 and 8 ms. We stayed with G1 because
the sidecar is 11 to 14% slower under ZGC. Its p99.9 has no margin: five runs with these flags, some with a smaller first heap, gave 0.18 to 1.07 ms.

## 90% live data at 200 B

That allows 24 B beside a 216 B key and value. We spend 12 on the header, 5 on rounding, 14.5 on an index that has just doubled, and half a byte
on the reserve. By arithmetic, an index that grew smoothly would give 88.4%, and take away the spare slots that remember evicted keys. An 8 B header would give
89.9%, and needs 13 bits from the stamp, whose precision the rule for dropped keys relies on. Neither is enough alone, and the prize is 4% more entries when
all are tiny. Not built. At 300 B the figure is 90.8%.

## Misses that another thread sent

After [the backend's queue was redesigned](backend-limit.md), `micro embedded` with 10% new keys ran at 0.45 to 0.85 of 0.6.0's rate. One thread's profile had not changed. We suspected the shadow cache, packing's sampling or the gate.
None of them stood out in a profile of five threads. What was new there was a page waking *another* thread.

Every flight now passes through its backend's queue. A page queues all its misses, and then sends them. In between, another page could find those flights and send them with its own.
With a loader that answers at once, the first thread then had nothing to do but sleep until the second had fetched its keys. A flight is now left for the thread that queued it.

Three smaller things went in with that, and were not timed apart. A fetch's cause is looked up outside the fetcher's lock, which was 4% of a miss. Each answer cleared an empty set that every miss reads. And a stream became a loop.

| millions of lookups a second, on 8 threads | 0.6.0 | `9f1e3959` |
| --- | --- | --- |
| Hits | 16.6, 15.6 | 15.4, 15.5 |
| 10% rewritten | 3.7, 3.5 | 2.7, 4.0 |
| 10% new keys, at first | 5.9, 5.2 | 4.5, 5.8 |
| 10% new keys, settled | 5.3, 4.7 | 5.3, 5.3 |
| The same through the typed API | 4.2, 3.9 | 4.5, 4.1 |

That is `micro embedded --entries 2000000 --turn 0.4`, with a heap of 6 GB that was touched at the start, four runs side by side on a quiet 32-core EPYC.
In turns of a quarter of a second on the same cores, the settled row was 1.00 and 0.93 of 0.6.0's with 8 threads, 0.94 with 4, and 0.91 with one. So a miss probably still costs a few percent more.
On a busy machine, in such turns, the fix took the typed row from 0.64, 0.62 and 0.74 of 0.6.0's to 1.08, 0.83 and 0.89.
