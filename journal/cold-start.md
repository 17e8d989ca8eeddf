# What does a just-started server spend its first second on?

## The problem

At c699a20 the audit failed 3 of 11 ordinary runs with lookups that no fault excused. Two came as the load began on a cold fleet:
timeouts after 0.3 s that said that the server was stalling, and shed pages. The compiler was blamed, since it fills the cores then.

An audit takes five minutes and starts cold once. So a throwaway driver used the audit's own fleet and load, stopped after 5 s, and
printed the longest page of the first second, the failed lookups, and each thread's time running and waiting for a core. That is
20 s a try. All figures are from 8-core AMD EPYC virtual machines on shared hosts, with Java 17. Each machine ran each
variant in turn, with pooling on and off. "Longest" is the median over runs of that longest page.

## Whose cold is it?

The load, the backends and the controllers start cold too, so the first question was whether the servers mattered. 12 runs each:

| cold | longest | pages in the first second |
| --- | --- | --- |
| Nothing: the load stops and starts again | 50 ms | 3,470 |
| The four servers, just restarted | 203 ms | 1,770 |
| Everything (15 runs) | 272 ms | 1,040 |

So two thirds of it was the servers'.

## The wrong guess: the compiler

| flags | runs | longest | runs that failed lookups |
| --- | --- | --- | --- |
| As they were | 15 | 272 ms | 1 |
| No optimising compiler | 15 | 265 ms | 0 |
| Its thresholds six times as high | 15 | 261 ms | 0 |
| No profiling while it is busy | 15 | 284 ms | 0 |
| The quick compiler's thresholds a tenth as high | 15 | 308 ms | 2 |
| Compilers at nice 19 | 16 | 262 ms | 3 |
| A rehearsal six times as long, which adds 3 s to a start | 12 | 268 ms | 2 |

Without the optimising compiler the fleet serves half as much again for its first seconds. But the pages that fail are in the first
quarter of a second, and no flag moved those. Nor was it class loading (54 classes) or the collector (no pause over 3 ms).

## What it was

Processor time hid it, because much of it is waiting. A wall-clock profile (async-profiler, every 5 ms) of the event loops over
the first 250 ms, without their idle time:

| share | before | after | why |
| --- | --- | --- | --- |
| Zeroing direct memory | 15% | 1% | Each loop takes its `WarmChunk`, and Netty a chunk for each size of buffer, when first needed. The rehearsal had done that on loops of its own. |
| `Thread.start` | 11% | 0 | A Redis or PostgreSQL source started its threads on the first misses. The JVM holds the caller until the new thread has had a core. |
| The interpreter | 17% | 15% | Before, much of it read HTTP batches, which were not rehearsed. What is left has no peak. |
| Locks inside the JVM | 10% | 7% | Mostly asking for a compilation. |

The sources' threads, for their part, spent 70% (PostgreSQL) and 37% (Redis) of that time connecting, each with a job in hand
that no other thread could take.

- The real loops now take their buffers before the port opens.
- A source starts its threads, and keeps one connection. A thread gets a connection first and a job second, so an open connection serves
  the queue while others are made. Opening all four was rejected on paper: forty servers would ask a quiet PostgreSQL for 160 at once.
  At first the kept connection was trusted like any fresh one, and `aStandbyIsRefused` lost a fetch on it. It is now tested before its first use.
- The rehearsals use every command, and HTTP batches and kept connections. That adds half a second to a start.

The lock looked like a priority inversion, since the compilers run at nice 5. At nice 0 the longest page was 253 ms against 242, and
the first second had a ninth fewer pages, so they stay at 5.

## A slow page need not fail

Those mends took the longest page from 276 to 242 ms, and runs still failed: by then always from shedding, often with
more than half the deadline left. A loop with about ten clients was getting a quarter of a core, so its turns were long, and
with a slice of 2 ms it started a page or two in each. The line was old because it was served slowly, and shedding it freed nearly nothing.

Two changes were tried for a line of at most 16 connections: a slice of a quarter of its wait, and no shedding before 250 ms. The
number was not tuned. It is well under what waits in a real overload, which is 40 or more in [`scripts/overload`](overload.md).

The early timeouts had another cause, which [deadlines.md](deadlines.md#measuring-instead-of-guessing) has. For more failures to
count, the driver was held to 6 cores. The last column is `bench --chaos`, pooled, on 4 cores, with seeds 1 to 12.

| each row adds to the one above, but the last three | runs | runs that failed lookups | longest | chaos: late pages (runs) |
| --- | --- | --- | --- | --- |
| As it was | 24 | 11 | 378 ms | 256 (6) |
| Buffers, threads, a connection; the new margin | 23 | 7 | 322 ms | |
| The wider rehearsals | 22 | 4 | 275 ms | 81 (6) |
| That, and a short line waits 250 ms | 23 | 1 | 332 ms | 154 (6) |
| That, and a short line has longer slices | 23 | 1 | 275 ms | 323 (6) |
| That, and both | 24 | 0 | 271 ms | 76 (4) |

Both were kept. The late pages vary too much between runs to rank the last four rows. Simply letting every line wait 250 ms, and 350 ms
before it loses its hits, had 329 late pages in 7 runs where the new margin alone had 99 in 3, and was dropped. All these are properties at fec80d5.

One thing changed after that table. A line that is already shedding gets neither favour, since `AdmissionQueueTest` showed the end of an overload waiting longer than before.

| on 8 cores, 36 runs each | longest | its 90th percentile | its maximum | pages in the first second | runs that failed lookups |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 266 ms | 393 ms | 438 ms | 1,090 | 2 |
| ab3bca8 | 209 ms | 290 ms | 352 ms | 1,440 | 0 |

Under real overload, 18 runs of `scripts/overload` each showed no clear change and no late page. Offered 1,400 pages a second, 1,094 were answered
in full before and 1,032 after; offered 2,800, 857 and 886. Single runs ranged over a factor of two.

## What is left

A cold server's first pages still take four times as long as a warm one's when the cores are full. Over a quarter of its loops' time is now
in the calls that wake another thread or process, probably because the kernel gives the core away there.

## The minute after that: the compiler after all

The first quarter second was not the compiler's. The rest of the minute was. Restarts put 8% of windows over the goal on real processes, a machine that came back
had no idle time for 45 s, and a hundred servers on one machine never caught up.

So one server was started on one Xeon core beside a warm cell, and given 300 pages a second from its `ready` line. Each thread's time came from the kernel. Single runs, in core-seconds:

| | to be ready | optimising compiler, in 90 s | quick compiler | its loop's cores after 60 s |
| --- | --- | --- | --- | --- |
| As it was | 8.0 | **22.5** | 2.2 | 0.29 |
| No optimising compiler | 4.2 | 0 | 1.7 | 0.43 |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 7.3 | **7.3** | 1.8 | 0.28 |
| 50 and 500 | 6.8 | 5.2 | 1.8 | 0.29 |

Compiling cost as much as 75 s of serving. The compiler's log showed why: each of some thirty entry points had most of the store or the network inlined into it, took up to a second, and was often compiled twice.
That buys almost nothing, since a server's time goes to the kernel and to cold processor caches. In `versus` with 200 B values the milder setting served 22,200 pages a second against 23,700, and on another
occasion 19,600 against 18,100. The stronger one had a loop 8% busier in a second pair of runs, so the milder ships.

Each of these was then tried alone, with the stronger setting:

| | result | |
| --- | --- | --- |
| A class-data archive | 0.5 to 0.8 core-seconds less of 7 to be ready, and no change after | Dropped: it needs a writable place, and a run to make it. |
| Compilers at nice 19 | Ready after 10.4 core-seconds, not 6.7, since the quick compiler starves too | Dropped. |
| The quick compiler's thresholds at a quarter; no pause in profiling | No change | Dropped. |
| Rehearsed pages of 50 keys, not 8 | The first second's p99 was 39 and 59 ms, against 50 to 151, for 1 core-second | Kept. |
| That, and four times as many | 28 and 41 ms, for 3 core-seconds more | 1.6 times ships, since every start and test pays. |
| No speculation (`PerMethodTrapLimit=0`) | 0.8 core-seconds more compiling; hits perhaps 4% slower | Not kept, but see below. |
| Taking little work as a home until warm | Not built | The compiler now ends within about 10 s, and keys would move twice. |

On forty 2-core machines, the rehearsal of [the faults](real-size.md#what-the-rehearsals-changed) went from 7 windows over the goal, of 15, to 1. No window of the return was over.

### A whole fleet, cold and empty

Those forty were also given 250,000 lookups a second at once. One run each, on the same machines:

| servers | the load's own JVM | late pages | pages failed in 15 s | compiling, in the first 5 s |
| --- | --- | --- | --- | --- |
| Rehearsal of 500 connections | as usual | 37 | | 0.37 cores |
| of 3,000 | as usual | 12 | 24% | 0.31 |
| of 500 | quick compiler only | 5 | 25% | 0.33 |
| of 500, and the optimiser's thresholds eight times as high | the same | 1 | 23% | 0.25 |
| of 1,500, and no speculation | the same | 0 | 18% | 0.23 |
| No optimising compiler | the same | 0 | 23% | 0.01 |

Most of the first window fails whatever the compiler does: a third of all lookups go to backends whose own machines are cold and full. Late pages do follow the compiler.
Turning speculation off looks best, probably because rehearsed code is then not thrown away when real types arrive. One run does not justify its price in hits, so that is open.

An embedded server gets none of the JVM options by itself, since the JVM is the app's.

## Rehearsing an embedded server

In the audit's `hubs`, most of the failed lookups that were listed came from an embedded server in its first second, and only sidecars rehearsed. So it now rehearses too, through the Java API. Reusing the sidecar's rehearsal
as it was would have been less code, but compiles the Redis protocol and not `Page`. The price is a few seconds of the app's start, once in each JVM.

**Its gain was not measured alone.** The three runs of `hubs` after it had 145, 22 and no failed lookups, against 136 before, but the last two had 10 cores and not 8.
