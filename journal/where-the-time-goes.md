# Where does the time go in `worst-friday`?

The main job is to serve pages through `worst-friday.yaml` at its full size: 40 servers with disks, and a million lookups a second at the peak. The tables are of one run with seed 1, at about `90736820`.
Of [eight runs](disks-at-scale.md), that one lost least to its hosts, and had our best score. [The release](#the-release) is measured again below.

Each server and its pages had an EPYC virtual machine of 4 cores. Backends and controllers had nine more. The machines were joined by tunnels that use their own cores, and a ping took 1.7 ms at the median and 12 ms at p99.

## The time, and the limit

| | measured | the limit | ratio |
| --- | --- | --- | --- |
| The typical page, p50 | 24 ms | 5.4 ms | 4.4 |
| The slowest 1%, p99 | 126 ms | 17 ms | 7.2 |
| Pages over the goal of 150 ms | 0.69% | 0.002% | |
| A server's processor time for a lookup, in the sale | 28 µs | 5.6 µs | 5 |

The limit is the sum of three things:

- **The backends: 3.4 ms at p50, and 15.4 at p99.** These are the pages of the cache behind `tailblame ideal`, given unlimited memory. It never fails, and fetches only new and changed keys. That is still 3.5% of lookups, or nearly two for each page, against our 4.25%.
- **One round trip** to a backend, at the median: 1.7 ms.
- **The processor: 0.3 ms,** for 49 lookups at the 5.6 µs of a bare program that does the same pooling in one thread, with no feeds, deadlines or eviction policy.

It assumes that every server holds every value. No cache with 96 MB on each server can reach it.

## Each phase

Times of pages are in ms, from the servers' own histograms. The last three columns rank the machines by their own p99.

| phase | p50 | p90 | p99 | the limit: p50, p99 | slow pages | p99 of half the machines | of 90% | of the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Calm, 150 to 200 s | 17 | 30 | 66 | 6.5, 52 | 0.04% | 62 | 66 | 117 |
| The relays are dead, 200 to 230 s | 20 | 38 | 75 | 7, 24 | 0.05% | 65 | 84 | 135 |
| The cut, 265 to 280 s | 31 | 49 | 79 | 6, 18 | 0.06% | 74 | 84 | 175 |
| The sale, 285 to 300 s | 24 | 39 | 70 | 6, 16 | 0.02% | 65 | 77 | 99 |
| A zone is away, 300 to 325 s | 32 | 62 | 138 | 6, 15 | 0.92% | 108 | 155 | failed |
| It returns, 325 to 340 s | 35 | 76 | 158 | 5, 28 | 4.4% | 132 | 195 | failed |
| The crash, 400 to 410 s | 44 | 111 | 250 | 5, 11 | 4.9% | 214 | 327 | failed |

| seconds from the start of the process | half | 90% | the last |
| --- | --- | --- | --- |
| The fleet's start, until ready. It includes the lab's own start. | 13.4 | 16.7 | 22.2 |
| The lost zone, until ready | 11.3 | 15.1 | 15.3 |
| The lost zone, until its memory is nine tenths full | 14.6 | 18.6 | 19.6 |
| The crash, until ready | 6.3 | 7.3 | 7.6 |

## What the machines did

Each figure is cores, of 4, on the mean machine. The tenth with the worst p99 are left out, but for the last column. We read `/proc` and each server's status every second, and its metrics every 5 s.

| | calm | the sale | a zone is away | a server starts | its first seconds after a crash | the last tenth, in the sale |
| --- | --- | --- | --- | --- | --- | --- |
| **Computing:** the server's code | 0.28 | 0.48 | 0.57 | 0.76 | 0.67 | 0.54 |
| Compiling | 0.01 | 0.02 | 0.01 | 1.52 | 1.02 | 0.03 |
| Collecting garbage | 0.00 | 0.00 | 0.00 | 0.12 | 0.00 | 0.00 |
| The load and our sampling | 0.06 | 0.13 | 0.19 | 0.09 | 0.11 | 0.15 |
| **Sending:** the server's system calls | 0.11 | 0.20 | 0.24 | 0.24 | 0.23 | 0.24 |
| The tunnel's process | 0.25 | 0.33 | 0.32 | 0.05 | 0.28 | 0.32 |
| Interrupts and the kernel's own threads, the disk's among them | 0.44 | 0.64 | 0.63 | 0.06 | 0.49 | 0.58 |
| **Withheld by the host** | 0.21 | 0.16 | 0.19 | 0.03 | 0.10 | **0.67** |
| **Idle** | 2.58 | 2.02 | 1.82 | 1.16 | 1.06 | 1.47 |
| The busiest event loop runs | 0.28 | 0.40 | 0.46 | | 0.47 | 0.43 |
| The four loops wait for a core | 0.05 | 0.16 | 0.25 | | 0.46 | 0.35 |
| **On disk:** the part of the time with a call under way | 9% | 24% | 32% | 1% | 20% | 37% |
| Reads a second; ms for each | 444; 0.27 | 2,250; 0.24 | 3,450; 0.27 | | 1,590; 0.26 | 2,060; 0.67 |

**Machines mostly wait, and pages wait for peers.** In the sale, 63% of lookups hit in the server's own memory, and a page causes 18 asks of peers and two fetches.
`tailblame slow` splits the time of pages that are near or over the goal:

| | waiting for peers or a disk | for backends | queued or paused | pages sampled |
| --- | --- | --- | --- | --- |
| Calm | 25% | 71% | 3% | 90 |
| A zone is away | 72% | 17% | 11% | 480 |
| It returns | 83% | 10% | 7% | 300 |
| The crash | 79% | 16% | 5% | 204 |

A disk read takes a quarter of a millisecond, so nearly all of the first column is peers.

## Why the last ones were last

- **With no fault: a slower machine.** In the calm and in the sale, hosts withheld 1.0 and 0.7 cores from the last four machines, and 0.2 from the others. The last did no more work.
- **While a zone is away: more work.** Each survivor takes 740 pages a second. The two last needed 32 µs for a lookup where the others needed 23, and their loops waited three times as long for a core.
- **At the return and the crash: a new JVM.** With its compiling, it needs 70 to 140 µs for a lookup in its first seconds, and gets its whole load at once. It sheds pages, and its peers' pages wait for it. These 25 s have 78% of the run's slow pages.
- **At the start: a slower machine.** The last three took 36 to 42 core-seconds, where the median took 29, and their hosts withheld 0.4 to 0.9 cores.

## The release

That table led to [rehearsing the disk](warm-up.md#rehearsing-the-disk). This is `2519b76b` with seed 3, the best of its three runs. Its hosts withheld twice as much around the zone's loss, and a ping took 2.3 ms.

| | p50 | p90 | p99 | part of the slow pages |
| --- | --- | --- | --- | --- |
| The whole run, as clients saw it | 30 | | 172 | |
| The limit, with that ping | 6.0 | | 18 | |
| Calm | 20 | 36 | 67 | 0 |
| The cut | 39 | 63 | 104 | 1% |
| The sale | 31 | 52 | 90 | 0 |
| A zone is away | 40 | 81 | 203 | 25% |
| It returns | 50 | 113 | 261 | 52% |
| The crash | 53 | 115 | 252 | 20% |

| seconds until ready | half | 90% | the last |
| --- | --- | --- | --- |
| The fleet's start | 14.0 | 17.1 | 19.2 |
| The lost zone | 15.0 | 17.2 | 17.7 |
| The crash | 8.0 | 9.8 | 15.2, with 1.6 cores withheld |

In the sale a machine spent 0.69 cores computing and 1.16 sending, lost 0.24 to its host, and had 1.87 idle. So the causes and their order are unchanged.

## What stands in the way of twice the limit

1. **For p99, new JVMs.** The return and the crash have about three quarters of the slow pages. A server that has just said `ready` still compiles for 2 to 4 core-seconds in its next 5 s. A start would need code that is already compiled, or a balancer that returns traffic gradually.
2. **For p50, the hops.** A miss makes up to three round trips: to its cell's home, its fleet home and the backend. Each leg also waits for a [tick](ticks.md) of 1 to 3 ms.
   A fetch of `ads` takes 8.0 ms in the sale, for 3.3 ms of service and a ping of 1.9. So one hop costs 4.7 ms, and three hops and one service come to 17 ms. The page waits for the slowest of its misses, which gives 24.
   Twice the limit is 11 ms, which leaves room for one hop and a half. So it needs a route in which the slowest miss of a page seldom takes more than one. [Skipping hops](reach.md) costs fetches, and these backends have few to spare.
3. **For the processor, no one thing.** [The profile is flat](lean-path.md). Only one loop holds the links to peers, so a server is full long before its machine is.

## After the new path

These are [two runs with seed 1](limits-on-many-machines.md#worst-friday), one after the other on the same forty machines of 8 cores. The new build is `a92c89a1`, which had our best median. The next two builds had a p50 of 20 and 17 ms there. The limit is counted as above.

| | 0.9.0 | new | the limit | ratio |
| --- | --- | --- | --- | --- |
| The typical page, p50 | 27 ms | 15 ms | 6 ms | 2.5 |
| The slowest 1%, p99 | 88 ms | 71 ms | 18 ms | 3.9 |
| A server's processor time for a lookup, in the sale | 33 µs | 36 µs | 5.6 µs | 6.4 |

| phase | 0.9.0: p50, p90, p99 | new: p50, p90, p99 | new: p99 of half the machines | of 90% | of the last |
| --- | --- | --- | --- | --- | --- |
| Calm | 16, 31, 64 | 14, 25, 69 | 60 | 65 | 155 |
| The relays are dead | 18, 31, 58 | 15, 31, 76 | 54 | 66 | 171 |
| The cut | 33, 54, 86 | 21, 42, 76 | 64 | 79 | 143 |
| The sale | 27, 44, 80 | 13, 25, 74 | 39 | 45 | 184 |
| A zone is away | 33, 51, 90 | 16, 28, 69 | 43 | 53 | 149 |
| It returns | 32, 55, 97 | 15, 28, 65 | 52 | 61 | 168 |
| The crash | 34, 62, 108 | 21, 43, 95 | 93 | 107 | 117 |

| seconds until ready: half, 90%, the last | 0.9.0 | new |
| --- | --- | --- |
| The fleet's start | 12, 24, 38 | 15, 22, 49 |
| The lost zone | 12, 16, 27 | 14, 19, 26 |
| The crash | 8, 13, 19 | 14, 22, 27 |

| the mean machine in the sale, in cores of 8 | 0.9.0 | new |
| --- | --- | --- |
| **Computing:** the server's code | 0.57 | 0.62 |
| **Sending:** its system calls | 0.23 | 0.25 |
| Interrupts | 0.28 | 0.28 |
| The load, the tunnel and the kernel's threads | 1.14 | 1.32 |
| **Withheld by the host** | 0.64 | 0.50 |
| **Idle** | 5.14 | 5.03 |
| The busiest loop runs | 0.45 | 0.43 |
| **On disk:** its threads run; reads a second | 0.14; 2,460 | 0.11; 860 |
| TCP segments a second | 42,000 | 55,000 |
| A fetch takes, with its round trip | 10.1 ms | 6.4 ms |

Machines still mostly wait. The median gained from [shorter ticks and a straight route](hops-and-ticks.md), at the price of a third more segments and bytes between zones.

**The last machine was last because it was slower.** Its host withheld 4 to 5 cores for most of the run. In the sale, 90% of machines had a p99 of 45 ms or less, and the fleet had 74. So that server no longer slows its peers' pages much, but its own pages set the fleet's p99.

What stands in the way of twice the limit now:

1. **For p99, a starved server's own pages.** Only the app's balancer can move them. `/ready` fails for stalls of over 50 ms, and the lab's balancer does not poll it.
2. **For the crash's window, lost spares.** When half the servers crash, a quarter of the keys lose both their home and its spare, while one backend is five times slower. That is a reading of the failed pages, and is not proved.
3. **For p50, the network.** [No route that we tried](hops-and-ticks.md#what-stands-in-the-way-of-12-ms) reached 12 ms, even at twice the fetches.
4. **For the processor, [no one thing](lean-path.md#what-stands-in-the-way-of-11-µs).** The kernel alone takes 7 to 9 µs of a lookup.

## Black Friday on one machine

`black-friday.yaml --zones 3` with JSON values ran once with each build, on 32 idle cores. The host withheld 32 core-seconds from the first run, and 4 from the second. In neither did the load keep up.

| | windows over, of 60 | slow pages | p50; p99, ms | fetches for 100 lookups | µs a lookup |
| --- | --- | --- | --- | --- | --- |
| 0.9.0 | 11 | 9.6% | 37; 479 | 4.66 | 34.3 |
| `d24fa323` | 4 | 6.1% | 23; 397 | 6.56 | 33.1 |

The machine is full in the sale, so [only cheaper lookups can meet the goal](refusals.md#black-friday). The new build fetches two fifths more there, probably because it stops compressing while cores are short.
