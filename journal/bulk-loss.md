# Keeping entries through a write storm, and refilling after a reset

## Changes to other keys

A value that arrives is renewable only if its key has not changed since it was read. 0.4.0 kept the last change in each of 4,096 slots, with
no fingerprints. With a 300 ms backend, 10,000 changes a second to other keys left 48% of unchanged keys unrenewed, and 50,000 left 96%.

Every server applies every change, mostly with cold processor caches, so the cure had to be cheap.

| option | |
| --- | --- |
| A larger table, with fingerprints | 2 s of 200,000 changes a second needs megabytes for each backend, and a cache miss for each change. Not built. |
| A log of hashes, scanned by each arrival | Cheapest to write, but a slow fetch scans 15,000 of them. Not built. |
| Marking the keys in flight | Misses a peer's value that was read before it was asked for. Not built. |
| **A small hash set for each answer of the feed** | A new array is in the cache while it is filled, outside the lock. An arrival probes only the answers since its position, most often none. |

No unchanged key is now lost at 10,000, 50,000 or 200,000 changes a second. In answers of 5,000 keys, with the caches flushed before each, a
change costs 29 to 37 ns against 17 to 20 before: under a thousandth of a core at 20,000 a second. (Thread time, on a busy Xeon.) Drops had the
same table and the same fault, and now have an exact map.

## The newest evidence wins

A home's late reply could replace what a fresh read had stored. `admit` now looks at the held stamp first. That loads the bucket that the
write needs anyway, and added 8 to 10% to a cold write of 2 µs. A table of recent arrivals would also cover a value that the store declined,
but the next miss would get the old value from its home regardless.

## After a reset

Nothing can be kept: a source gives no versions, so only a fetch can revalidate. And misses already come hottest first, so a queue of
keys to refill would add nothing. What was left to ask is what protects the backend.

The trials are `simulate` with the feed's epoch changed at 102 s, by a patch that is not in the tree. Twenty pooled servers make 8,000 lookups a
second of 20,000 keys, from a 10 ms backend that normally gets 20. Windows are 1 s, over 40 s, for one seed. Figures are *slow pages / failed pages*,
and then the load offered in each of the first four seconds as a multiple of the backend's ceiling.

| | 24 workers | 8 workers | 8 workers for each 20 of 100 servers | 1,000 workers, 12 times slower |
| --- | --- | --- | --- | --- |
| The controller's budget alone | 3.1% / 0; 1.2 0.9 0.7 0.6 | 14.0% / 12.8%; 3.5 3.7 1.1 0.9 | 29.4% / 25.7%; 4.9 4.5 1.6 0.8 | 7.0% / 0.11% |
| Entries serve out their leases | 1.4% / 0; the same | 11.4% / 10.5%; 3.5 3.5 1.2 0.9 | 26.4% / 23.3%; 4.3 4.5 1.5 0.8 | 5.7% / 0.08% |
| **And each server limits itself** | 0 / 0; 0.8 1.0 0.7 0.6 | 11.5% / 10.7%; 1.6 0.9 2.3 1.2 | 26.3% / 23.1%; 3.0 1.4 0.7 0.9 | 6.6% / 0.15% |

**Leases.** 0.4.0 threw away, at a reset, the evidence that the feed had already given. It is still true, and worth over a second, in which hits
refresh the hot keys in the background. That took one field.

**The limit.** A budget took two seconds to come, and four with the allocator of 0.4.0. A server knows at once that a burst is due. Where the
backend is far too small no limit can save the pages, but it spares the backend's other clients. It is not perfect: the first second
overshoots, and so can a later one.

These variants were tried with the older allocator, whose budget alone gave 3.5, 3.8, 3.7 and 3.4 times the ceiling with 8 workers.

| variant | highest load with 8 workers | failed pages on the slow backend | |
| --- | --- | --- | --- |
| Start from 4 in flight, for 6 s | 3.9, as it ended | | The limit must last as long as the refill. |
| Start from 4, throughout | 1.2 | | A page of 100 keys would need five round trips of a healthy backend. |
| No limit until answers slow | 1.5 | 53% | It takes a slow backend for a queue, and starves it. |
| Accept the speed after 1 slow round with one in flight | 1.8, for 4 s | 0.12% | It mistakes a queue that is still draining. |
| **After 2** | 1.5 | 1.0% | |
| After 4 | 1.5 | 16% | |

That doubt is why the limit is on only while a feed is reset, silent or not believed, when the cause of a queue is known. At other times it
takes the controller's view of the whole fleet to tell a queue from a slowdown.

## Interleavings

Lincheck runs a reader against arrivals, drops, changes and resets, in 100 schedules for each of five cases. It caught all four faults that we
planted: reading the entry before the feed's state, publishing the state before restamping, noting changes after restamping, and `admit`
without its lock. Making the recorder inside each schedule had made the test too slow to finish.

## The only relay of a Redis

Redis keeps no history, so when its only relay restarts nothing can be proved unchanged. Servers see a reset, and the limit above applies. With real processes, one server and 8,000 lookups a second of 20,000
cached keys, fetches went from none to 2,900 in the first second, 1,100 in the fifth and 220 after 25. No lookup failed, and `status` named the cause. Redis answered as fast as before, so nothing was held back.
