# Attribution: measuring what more space would do

## The problem

The allocator needs each backend's misses at sizes that it does not have, above all larger ones. It must cost a few nanoseconds a
lookup, and a report must not grow with traffic.

## The options

| | verdict |
| --- | --- |
| Hits on evicted keys | Not built. A growing partition evicts nothing, so it goes blind just when it is needed. |
| Sampled reuse distances | Not built. They give LRU's curve, and the store keeps the most uses for each byte. On Larkspur the two miss 20.6% and 14.4%. |
| Sampled keys, each use filed under the key's uses per byte just before | Kept. |

Filing a use under the key's *earlier* heat is what makes it honest. Ranked in hindsight, every key of a long tail that was seen once
looks worth one hit. Here such a key is worth what keys like it went on to earn, which for `ads` is nearly nothing.

In steady state on long/4 (see [allocation](allocation.md)) the curve at the size held was close to the true fetch ratio for
backends with long tails: 0.121 against 0.122 for `catalog`, 0.150 against 0.155 for `content`. While caches warm up it lags, and reads 15 to 70% high.
So the allocator takes only its shape, and the level from the fetches really made.

Each server salts its hash, so 40 samples of 6,144 keys act as one of about 240,000. Keys with 64 recent uses are no longer counted:
a hot key in the sample would make every thread write one line. Their uses are the exact total less the rest.

## Backends with no feed

Their entries last under 2 s. We marked every sampled key as changed that often, and thought that enough. But the keys' bytes still
counted, so the few hits within a lease seemed to be spread over all of them. A backend of this kind that queued was given 28% of the cache, and hit
no better than with 16%. Expired keys now count for no bytes. It gets 2 to 3%, and hits 23% of the time where it hit 24%.

## The hit path

A page counts its lookups in its own array, and adds that to a striped table once, as it ends. Atomic counters would have cost one
shared write for each backend of each page.

We thought that the sampler was free, since it takes its lock for under one lookup in a hundred. On a 32-core machine it cost 1% of a page
with 4 threads, and 6 to 9% with 8. The lock was in the same object, and so the same cache line, as the salt that every lookup reads. With
that padded, and a sampled key's four fields on one line, it is 2 to 4% with 8 threads. That was measured on other machines, of 8 cores,
where the run of the old code did not finish, so the gain is not shown side by side. A loop of attribution alone went from 550–610 ns a page to 510–550.

## Blame for the page's own work

At first a page was charged to its slowest miss. A page that rendered for 300 ms and waited 3 ms then blamed that backend. Time that no
miss explains now competes for the blame as "outside".
