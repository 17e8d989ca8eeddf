# Where does a lookup's processor time go?

## The measurement

Six sidecars in three zones took 250 pages a second each, with a tenth of `peak.yaml`'s keys and 6% misses. They shared six cores of a busy machine. A sampling profiler ran for 15 s: on four servers for time, and on two for allocation.
A page took about 630 µs and allocated 60 KB.

| time | part |
| --- | --- |
| System calls: sends 13%, reads 4%, waits 4% | 21% |
| The JVM's own threads, mostly still compiling | 14% |
| The store | 14% |
| Peers, routes and links | 14% |
| The sidecar, less its write | 8% |
| Statistics | 5% |
| Fetching, and the source | 5% |
| Freshness | 3% |
| The engine | 2% |
| Netty, and everything else | 14% |

| allocated for a page | KB |
| --- | --- |
| Keys and values that are copied out of peers' frames | 13 |
| Values from backends | 3.6 |
| Reports to the controller, which are made whether or not pages come | 5 |
| A `Key`, a `Reading` and a `Target` for each lookup | 5.5 |
| A `Dispatch` and its lists for each frame | 2 |
| The arrays that warm the store | 2 |
| About forty other places, each under 1 KB | the rest |

## What it shows

**The profile is flat.** No method of ours takes over 1.5%, and the heaviest are loads that wait for memory. So no handful of local changes can halve the time: at this rate the processor's caches are cold, and each object on the way is one more wait.

## What was tried

Each row ran within one fleet of twelve sidecars in three zones, at 300 pages a second each, on six busy cores. Groups of three or six servers had different builds. Twins agreed to about 3%.

| change | the loop's time, against the unchanged servers |
| --- | --- |
| No consolidation of flushes on peers' links | 1.03 |
| That, and buffers that each loop keeps for its reads and frames | 0.98, 0.99 |
| That, and writing straight to the socket, past Netty's pipeline | 1.01 |
| Netty's pooled allocator, with no checks of access or bounds | 1.02 |
| The serial collector with 8 MB young, so that allocation touches less memory | 1.01 |
| The JVM's usual inlining and trap limits | 0.93, for four times the compiling |

The profile gave Netty 13%, and we expected to win half of that. **None of it came back.** The likely reason is that a waking pays for each line of code that it is the first to touch. The sidecar and the backends' links still used the same Netty code, so sparing the peers' links only moved the wait.
By the same reasoning we did not move asks and searches into tables, or stop copying peers' values to the heap. The copy is 0.5% of the time, and the two trials of allocation found nothing to gain.

What does count is how often a server wakes, and how many messages it handles. A send costs 12 µs in the kernel, a receive 4, and a waking about 40, before any of our code runs cold.

| `peak.yaml --zones 3`, JSON values, 40 servers on 32 idle cores | µs a lookup | p50, p99 ms | bytes a lookup between peers; zones |
| --- | --- | --- | --- |
| 0.8.0, three runs between the others | 30.3, 30.1, 30.5 | 12.4 to 12.7, 23.1 to 23.9 | 550; 102 |
| [Straight to the fleet home](straight-to-the-fleet-home.md), and [every small copy](reach.md#small-copies-whenever-a-server-is-busy) | 30.2 | 10.0, 22.4 | 431; 131 |
| **Those, and ticks that grow from 1,800 requests a second** | 22.9 | 11.1, 23.4 | 436; 134 |
| Those, from 1,200 | 23.3 | 14.1, 27.6 | 432; 131 |

Each of our rows is one run. The backends' own time, which should not move, was 11% and 8% lower in the last two, so part of that gain is the machine's.
The saved hops bought latency and no processor time, and the longer ticks spend half of that latency on time. A server with a hub keeps the shorter ticks, since the hub's own tick already adds to its pages.

`INFO` took 5 ms of the loop, or 2% for a caller that asks each second, since it measured every miss curve. It no longer does.

## One cell of forty

`peak.yaml` in one zone, with JSON values, ran alternately with 0.8.0 on 32 idle cores. That build also [held each loop on a core](core-hold.md), and gave the longer ticks to any server that had no hub at that moment.

| | µs a lookup | p50, ms | fetches for 100 lookups |
| --- | --- | --- | --- |
| 0.8.0 | 19.7, 16.4, 20.1 | 13.5, 8.6, 11.0 | 7.1, 6.8, 5.2 |
| `ac468c19` | 20.4, 20.1, 17.0 | 14.6, 14.4, 11.4 | 7.1, 6.5, 7.3 |

**That is no gain, and the median page is slower.** Five of the six runs skipped hops, so both builds found their hops slow. We suspect that a server which leaves a lagging hub then made its own hops slower still.
So the longer ticks are now only for cells that can have no hub. That was not run again.

## All of it, in three zones

`fc60ec59` ran alternately with 0.8.0, as in the first of those tables. It has the saved hops, the longer ticks and the held loop.

| | µs a lookup | p50, ms | p99, ms | bytes a lookup between zones |
| --- | --- | --- | --- | --- |
| 0.8.0 | 30.0, 29.6, 29.7 | 12.4, 13.1, 12.2 | 23.4, 26.5, 22.8 | 102 |
| `fc60ec59` | 24.5, 21.4, 24.7 | 12.2, 11.3, 12.2 | 25.6, 23.8, 26.0 | 131 to 135 |

That is 0.82 of the time and 0.98 of the median, where the aims were 0.5 and 0.6. With the shorter ticks, the median was 0.8 and the time unchanged.
What is left is the first table's profile: a third is the kernel's messages and wakings, and the rest is spread over all our code and Netty's.

## What stands in the way of 11 µs

The aim is twice the floor of 5.6 µs. **It is missed, by a factor of two.** We looked again for any one large part, by taking parts away. The fleet was [six servers that ran different builds](chores.md#how-the-figures-below-were-taken), where a lookup takes 26 to 31 µs.

| part of a server's time | | part | |
| --- | --- | --- | --- |
| The kernel: sends to peers and backends 10.5, the reply 4.8, receives 4.1, sleeping 4.9 | 28.5% | Statistics | 5.7% |
| Netty | 14.8% | The sidecar and its protocol | 6.1% |
| The store | 14.6% | Fetching and freshness | 6.3% |
| Peers, routes and links | 13.2% | zstd | 1.9% |

Threads other than the loop took 5.8%. The controllers took 0.02 cores each, and as much again to compile.

| change, each by itself | the server's time |
| --- | --- |
| One look for a suspend in each request, no boxing to find a key's homes, and a quicker `INFO` | **0.985**, which ships |
| No miss curves and no shadow cache at all | 0.96 |
| Ticks of 3 ms, not 1 ms, which halves the wakings | 0.93 |
| Storing peers' values in batches | 1.00 |
| No warming of the store before a page | 1.03 |
| The JVM's usual trap limits | 0.94 |
| Those, and its usual inlining | 0.93 |
| The usual inlining alone; half of ours | 0.99; 1.06 |
| AVX2 in place of AVX-512 | 0.99 |
| Netty's pooled allocator, with no checks | 0.99 |
| The serial collector with 16 MB young, and no unrolled loops | 1.01 |
| The serial collector with 1 MB young, so that allocation stays in the core's cache | 1.19, or 1.07 in the loop |

Most rows are one server beside its control, so under 2% is noise. Three things follow.

- **A waking is not the cost.** Halving the wakings saved 7%, or about 30 µs each. I had expected a third, since a page is three times cheaper at 1,100 pages a second than at 300.
- **Nor is allocation.** A page allocates about 70 KB, of which 36% is values. Neither collector gained from keeping that in the cache.
- **Nor are instructions.** With only the quick compiler, a server took about 1.35 times as long. So most of the time is waits for memory, spread over every object that a page touches.

The kernel alone takes 7 to 9 µs of a lookup here, and would take more with forty servers, whose messages go to more sockets. So 11 µs needs all of our code and Netty's to take 3 µs, where they take about 20.
The bare program does that in 1.6, with no feeds, drops, deadlines, coalescing or statistics. A flat path beside today's would have to repeat all of those rules, and we did not build one.
The usual trap limits are the one large switch. They stay off, since [a first surge would then throw compiled code away](warm-up.md#what-the-compiler-options-cost).

### On forty servers

`peak.yaml --zones 3` with JSON values ran alternately on 32 idle cores. Its ramp was shortened to 38 s, and 15 s were scored after 55 s. `a92c89a1` has the [chores](chores.md), and many other changes to the peers' path.

| | µs a lookup | p50, ms | p99, ms |
| --- | --- | --- | --- |
| `a0043e25` | 24.5, 24.5, 24.1 | 12.7, 12.7, 12.6 | 26.9, 27.2, 27.4 |
| `a92c89a1` | 23.3, 26.9, 24.1 | 12.2, 13.0, 12.3 | 26.0, 27.8, 26.2 |

**That is no gain.** No page was slow, and no value was wrong or stale. We did not trace the dear run. One zone, and caches that had long been full, were not run again.

## Why one zone is slower than in 0.8.0

The two releases ran as alternate servers of one cell of eight, under a profiler. Leaving out the hub, 0.8.0 took 267, 269 and 279 ms a second, and 0.9.0 took 295, 296, 297 and 302. That is 1.10, as on forty servers.

| ms a second in the profile | 0.8.0 | 0.9.0 | |
| --- | --- | --- | --- |
| Netty | 40.7 | 47.5 | The same version. The rise is in its pipeline, promises and loop. |
| The store | 38.8 | 43.5 | Up to 1.8 is the checksum that recovery after a crash needs. |
| The engine, fetching and freshness | 17.6 | 21.3 | |
| The server's own module | 0.3 | 3.6 | 1.4 is the core hold's reading of `/proc`, and much of the rest is the clock. |
| The kernel | 74.7 | 75.4 | |

So no one change caused it, and the messages are not to blame. Netty's part may come from a longer rehearsal, which shows its calls more kinds of handler, so that fewer are inlined. That is a guess, which we did not test.

## One zone, after the new path

`peak.yaml` with JSON values ran alternately on 32 cores, with 100 s of warm-up. The host withheld hundreds of core-seconds from the first two pairs, and under 2 from the third.

| | µs a lookup | p50, ms | p99, ms | late pages |
| --- | --- | --- | --- | --- |
| 0.9.0 | 20.1, 22.4, 17.6 | 13.1, 17.3, 13.3 | 34, 81, 27 | 2,670, 0, 0 |
| `6dcdd746` | 28.8, 18.3, 19.7 | 16.9, 10.7, 14.6 | 43, 25, 32 | 96, 0, 0 |

**That is no gain, and the one quiet pair is 12% worse.** We did not trace it.
