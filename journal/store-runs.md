# The store beside its rivals, up to 0.4.0

Timings are from a virtual machine with 32 AMD EPYC cores and JDK 17 that ran nothing else, on a shared host. Each is
one run, unless it says otherwise. Keys are 16 B, sizes spread from half to one and a half times the mean, and every answer is checked.

## Misses

One server's lookups, all backends in one space, with no writes. The rivals are not charged for keys or overhead.
Hindsight is the best fixed set of keys, chosen with the future known.

```
./tailblame micro eviction scenarios/larkspur.yaml
./tailblame micro eviction orm-busy.trace.xz --cache 12MB,50MB,200MB
```

| workload | this store | LRU | Caffeine | hindsight |
| --- | --- | --- | --- | --- |
| `larkspur`, 32 GB | 14.5% | 20.6% | 18.2% | 12.2% |
| `crowded`, 32 MB | 37.4% | 50.5% | 43.7% | 34.0% |
| `orm-busy`, 12 / 50 / 200 MB | 26.2 / 16.5 / 9.3% | 29.1 / 17.6 / 10.2% | 28.8 / 16.9 / 9.5% | 68.8 / 46.7 / 19.4% |
| `web07`, 6 / 24 / 100 MB | 54.1 / 44.6 / 35.6% | 57.8 / 48.0 / 36.9% | 53.2 / 45.5 / 36.6% | 59.6 / 47.3 / 32.4% |

The two traces were recorded at a web shop by headissue GmbH (Jens Wilke), CC BY 4.0, and are among the resources of
Caffeine's simulator. They are not part of this project.

## Embedded lookups

Eight threads, pages of 50 keys drawn from Zipf 0.99 over 20 backends, with freshness checks and attribution on. Caffeine
is weighted, with expiry, and may evict on the other cores. The caller reads every byte, and misses are answered at once.
Figures are millions of lookups a second, the median of five alternating turns, as *tailblame / Caffeine*.
Ratios follow in brackets. The 2 KB column is one run at `c699a20`. The others are at `57a54fb`, with the ratio of a second run too.

```
TAILBLAME_JAVA_OPTS="-Xms48g -Xmx48g -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch" \
  ./tailblame micro embedded --turn 0.25 --value 2KB
```

| | 200 B, 10 million entries (16 GB heap) | 2 KB, 10 million | 20 KB, `--entries 1000000` | aim |
| --- | --- | --- | --- | --- |
| **Hits** | | | | |
| through `Engine`, into a reused buffer | 19.3 / 5.9 (3.3, 3.4) | 10.1 / 3.7 (2.8) | 3.1 / 2.4 (1.3, 1.2) | 1: met |
| through `Page.get`, with a codec that [borrows](../docs/java.md#your-own-backends) | 13.4 / 5.8 (2.3, 2.3) | 6.2 / 3.4 (1.8) | 2.8 / 2.4 (1.2, 1.2) | 1: met |
| through `Page.get`, with a new array for each | 13.2 / 5.9 (2.2, 2.2) | 4.5 / 3.5 (1.3) | 1.2 / 2.3 (0.52, 0.52) | 1: **missed** at 20 KB |
| attribution's part of a page | 2.8%, 3.7% | 1.8% | 1.6%, 1.6% | under 3%: **missed** in one run |
| **10% misses** | | | | |
| new keys, once the cache has settled | 11.2 / 5.7 (1.95, 2.06) | 6.3 / 3.1 (2.08) | 2.0 / 1.8 (1.1, 1.0) | 2: just reached, but **missed** at 20 KB |
| the same through `Page.get` | 8.5 / 5.7 (1.5, 1.6) | 4.9 / 3.0 (1.6) | 1.9 / 1.9 (0.97, 0.93) | 2: **missed** |
| new keys, as the cache first fills | 7.2 / 4.9 (1.5, 1.3) | 6.1 / 3.1 (1.9) | 2.3 / 1.4 (1.6, 1.6) | 2: **missed** |
| keys dropped and fetched again | 6.8 / 4.5 (1.5, 1.7) | 4.8 / 2.7 (1.8) | 2.0 / 1.6 (1.3, 1.0) | 2: **missed** |

- The settled rows are the best case: the store can decline keys that never return. They also cost Caffeine some of its old keys, so it misses 11 to 12%.
- A miss that is stored costs more. It evicts on the caller's thread, and writes to memory that other cores have just used.
- At 20 KB both caches wait for memory, and a new array costs as much again as the read. Caffeine hands out its own.
- Attribution is a larger part where backends have few keys, since more of them are sampled: about 4% with 6,000 each.

## A write storm

`./tailblame micro storm` gives the processor time that a write costs, with a million keys cached. Skewed writes cost a server 377 ns and
a relay 389 ns. Even ones (`--zipf 0`) cost 687 and 481 ns. So 100,000 writes a second take under a tenth of a core on each server. That is one
run of each at `c699a20`, on one core of a busy 32-core AMD EPYC virtual machine. Two unpinned runs of skewed writes were up to 30% dearer.

## A full 32 GB cache

Eight writers fill and churn the cache flat out. Then 4 GB moves between backends over 30 s (52 s at 200 B), while hits are
timed from when they were due. The G1 flags are those of `./tailblame server`, and suit an app that embeds the cache too.

```
TAILBLAME_JAVA_OPTS="-Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=5 \
  -XX:MaxTenuringThreshold=2 -XX:G1HeapRegionSize=8m -XX:ParallelGCThreads=4" ./tailblame micro full --value 2KB
TAILBLAME_JAVA_OPTS="-Xmx1g -XX:+UseZGC -XX:SoftMaxHeapSize=256m" ./tailblame micro full
TAILBLAME_JAVA_OPTS="-Xmx56g -XX:+UseTransparentHugePages" ./tailblame micro full --caffeine
```

| | 200 B, G1 | 2 KB, G1 | 20 KB, G1 | 2 KB, ZGC | Caffeine, 2 KB, G1 | aim |
| --- | --- | --- | --- | --- | --- | --- |
| entries | 148 million | 17.2 million | 1.7 million | 17.1 million | 16.4 million | |
| keys and values, as a part of the arena or live heap | **86.3%** | 96.1% | 97.6% | 96.1% | 88.6% | 90% |
| all the rest, for each entry | 32.0 B | **77 B** | **485 B** | **77 B** | 266 B | 32 B |
| process memory | 32.6 GB | 33.2 GB | 33.2 GB | 33.1 GB | 57.6 GB | 33.5 GB |
| longest collector pause | 7 ms | 5 ms | 8 ms | 1 ms | 2,446 ms | 10 ms |
| p99.9 of hits during the move | **1.04 ms** | 0.36 ms | **1.07 ms** | 0.19 ms | 145 ms | 1 ms |
| slowest hit during the move | 4.0 ms | 3.5 ms | 7.4 ms | 5.3 ms | 172 ms | |
| misses a second under churn | 2.1 million | 1.3 million | 0.4 million | 1.4 million | 0.9 million | |

Our figures in bold miss their aim. The G1 columns are from commit `57a54fb`, ZGC's from `dbba509`, and Caffeine's from release 0.1.0.
The 200 B run had `-Xms256m`.

- At 200 B, 32 B of overhead is already 13% of an entry. With 300 B values, 90.8% is live (measured at 4 GB).
- Header and index stay within 32 B at every size. The remainder is rounding to a size class, about 2% of the entry.
- G1's p99.9 is near the aim because fetched values pass through the heap, and each collection takes 1 to 2 ms. ZGC is well within it, but the sidecar serves 11 to 14% fewer pages under it.
- Starting took 1 to 10 s, which is the time to zero the arena.
