# The rivals, and how they were tuned

A cost per lookup means little until it stands beside what a Java team would run instead. `bench --rival` puts two such caches in the apps of
`bench --embedded`, with the same pages, backends, feeds and checks.

## What they are

| | `caffeine+memcached` | `hazelcast` |
| --- | --- | --- |
| In the app | A Caffeine, bounded by bytes, and a map of the misses under way | The near cache, holding objects, local keys included |
| Shared | memcached 1.6.18 beside each app, through Folsom 1.21 | One map on embedded 5.5.0 members, with no backups, metrics or statistics |
| A miss | Joins any other miss of its key. The rest go in one multi-get, then one request a backend. | `getAsync`, and the owner's `MapLoader` |
| A change | One app deletes it from memcached. Every app drops its copy 750 ms after hearing. | One app deletes it. Hazelcast tells the near caches each second. |

Each gets an embedded server's heap plus its cache's bytes, split between heap and memcached as needed. Hazelcast's free edition bounds a near cache only by
a count, so its split is an estimate, though its total is not. Folsom runs on the event loop that talks to the backends, so a miss changes thread only once.
Hazelcast's `getAll` blocks and sends every key to every owner, so it was not tried.

Both serve stale values, and are left so, since a cure would cost them speed. A `set` in memcached can land after the delete that should have removed it.
Hazelcast tells the near caches nothing when the owner has already evicted the deleted key. Neither sheds load, or acts on a gap in a feed.

## Trials

The peak workload on 4 servers of 32 MB, at 400 pages a second, scored for 15 s after 55 s. The 32-core machine was busy with other work (load average 75 to 180).
Cost is `cpu_us_per_lookup` less `jit_us_per_lookup`, and includes making and verifying pages. Each row is one run. **The same settings gave 36.2 and 40.2**,
so compare only rows of one round, which ran at the same time. None of these is a figure to quote.

| round | `caffeine+memcached`: near share 0.6, text protocol, one thread, G1, but for | µs a lookup | misses | p99 ms | stale reads |
| --- | --- | --- | --- | --- | --- |
| 1 | nothing | 36.2 | 29.5% | 42 | 0 |
| 1 | near share 0.25 | 36.0 | 30.2% | 41 | 85 |
| 2 | near share 0.85 | 38.9 | 29.5% | 134 | 4,230 |
| 2 | binary protocol | 39.8 | 30.0% | 159 | 10,696 |
| 2 | misses gathered for 5 ms | 38.1 | 29.8% | 141 | 14,805 |
| 3 | two threads in memcached and its client | 41.3 | 29.6% | 41 | 0 |
| 4 | the parallel collector | 25.1 | 29.7% | 322 | 2 |
| 5 | nothing | 40.2 | 29.6% | 41 | 179 |
| 5 | the parallel collector | 36.5 | 29.5% | 45 | 144 |
| 6 | 256 MB, 600 pages a second | 29.6 | 20.1% | 38 | 2,281 |
| 6 | the same, with the parallel collector | 26.6 | 20.1% | 38 | 350 |

| round | `hazelcast`: near share 0.25, LFU, one I/O thread each way, no response threads, but for | µs a lookup | misses | p99 ms | stale reads |
| --- | --- | --- | --- | --- | --- |
| 1 | nothing | 96.6 | 30.8% | 54 | 74 |
| 3 | near share 0.6, its default I/O and response threads | 104.5 | 35.2% | 56 | 3,058 |
| 3 | near share 0.6, LRU | 107.0 | 40.4% | 75 | 50,640 |

Kept: the first row of each table, with the parallel collector for Caffeine, which saved a tenth in both pairs. Nothing else beat the noise.
A near share of 0.6 is a judgement: it cost no misses here, and forty servers have more shared memory to spare than four.

## Why Caffeine with memcached collapsed

On `highest-rate.yaml`, about 15% of its pages took over 3 s from the start, and went on doing so with cores to spare. I suspected lost futures, then Netty's task queue. Thread dumps showed two of the ten apps
inside Caffeine's `evictFromWindow`. An `AsyncCache` gives a pending entry no weight, and that method walks past every such entry each time that one completes. So the work grows with the square of the backlog, and an app that
fell behind while its code was cold never caught up.

That was our use of Caffeine, and no limit of the design. Pending misses now have a map of their own. The key's record also had a hash code that collided across backends, which had 5% of the profile.

`highest-rate.yaml` on 4 cores of a busy machine, one run each, in pages a second:

| | before two windows in a row are over | after that |
| --- | --- | --- |
| As it was | none | |
| Mended | 6,600 | p50 under 35 ms up to 15,600, where the run ended. 1 to 6% of pages were slow, and the parallel collector's pauses had been 70 to 240 ms. |
| With G1, and misses gathered for 2 ms | 8,800 | It fell behind at 11,000. |
| Ours, embedded, an hour later | 10,300 | 3 to 17% of pages were slow up to 14,100, where the run was cut off before its verdict. |

## Compression, and forty servers

`-Drival.zstd=true` compresses values of 256 B or more on their way to memcached. With `peak.yaml --servers 6` and JSON values, side by side, misses fell from 15.6% to 11.7%, and a lookup took 24.3 µs against 23.9.
Use it where memory is scarce. It is off by default, since it can only cost time where values do not compress or memcached has room. It was not tried with forty servers.

| JSON values, alternately | `caffeine+memcached` | embedded |
| --- | --- | --- |
| 6 servers on 4 cores of a busy machine: µs a lookup | 28.0, 27.7, 30.3, with zstd | 24.2, 29.1, 26.6 |
| misses | 11.8% | 14.5 to 14.9% |
| 40 servers on 32 quiet cores: µs a lookup | 35.0; 33.6 with misses gathered for 2 ms | 24.7, 24.6 |
| misses; p50 | 5.2%; 6.4 and 8.4 ms | 6.9%; 8.0 ms |

Our higher misses are those of [skipped hops](reach.md).

With [dictionaries](dictionaries.md), 6 servers ran twice more in turn, on 4 busy cores, with `--warmup 95s --duration 15s`. We took 28.5 and 24.6 µs a lookup, and the rival with zstd 31.7 and 32.2. Both missed 12%.
The rival's load did not keep up in either run. In a third turn it took 27.9, and our fleet failed to start.

## What is not known

- Other runs starved, every page failing, and say nothing: a first round of eight fleets at once, and later every Hazelcast run in the busiest minutes.
  So its loads on the partition threads (`-Drival.offload=false`), and its split at 256 MB, are unmeasured. Its partition count and collector were not varied.
- Only one memcached client was tried.

## For 0.7.0

These are `peak.yaml` with JSON values, at `bc72c478`, in turns. No hop was skipped, so both sides missed as often.

| | `caffeine+memcached` | embedded |
| --- | --- | --- |
| 6 servers on 6 cores of a busy machine: µs a lookup | 45.2, 43.6, 43.1, with zstd | 40.0, 40.3, 40.0 |
| stale reads | 0, 167, 288 | none |
| 40 servers on 32 quiet cores, once: µs a lookup | 36.3 | 20.9 |
| p50; p99 | 6.7; 127 ms | 9.4; 20 ms |

The rival's load fell behind at some point in every run. Its p99 with forty servers comes from one window in which its collectors took 1.7 cores. In the other two it was 22 ms.

## Zones

In zones, each zone's memcacheds hold a whole copy. An app writes and deletes in every zone, reads its own, and then asks one other zone for what is missing. One app deletes each backend's changes, and the next takes over if that app's memcached goes.
An invalidator in each zone would need no takeover. But each would delete what the others had refilled, which could fetch a hot key three times for each write. That was not built.

With two apps and keys that fit, the 8 s after the loss of a zone had 0.8% misses with a copy in each zone, and 14% with one copy. [The larger runs](speed-of-0.9.0.md#the-rival-through-the-loss-of-a-zone) were short of memory.
A lost app cannot return, since the driver has no way to let it join a run that has begun.
