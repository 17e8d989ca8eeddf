# Should a server warm up before it joins its fleet, or after?

## The problem

In `worst-friday.yaml`, [new JVMs had three quarters of the slow pages](where-the-time-goes.md). A server [rehearsed](warm-up.md), joined, and then got all its pages and all its peers' asks in the same instant, with 2 to 4 core-seconds of compiling to go.
And one fixed limit had to serve two cases. After a crash the rehearsal was cut to 2 s, in case nobody else was serving, though half the fleet was. After a whole fleet's reboot it ran in full, and no page was served for 12 to 23 s.

## What was still being compiled

One server's log from forty machines had 1,252 methods optimised in the 100 s after its rehearsal, and 52 thrown away. No class had over 3% of their bytes. There were three causes:

- **Paths that the rehearsal lacked.** It had one cell, so the first real miss threw away `Route.askNextServer`, `Homes.of` and `Spares.tell`. Feeds through real relays, spot checks and reports were also new.
- **Classes that were loaded after it.** The real backends, the controllers' link and the real cell load about 300. Each new implementation of an interface undoes the code that assumed there was one, and so did for `Round.lookup` and Netty's allocator.
- **Work off the pages' path.** About a fifth of the bytes were the scrapes': Micrometer, Prometheus and the printing of numbers.

A wider rehearsal mends only the first, and must be widened again for each new feature. So the rehearsal gained just a third engine, in a second zone, and real work does the rest.

## The design

- A pooled sidecar that has run before opens everything real at once, and rehearses on another thread. So its classes are all loaded before much has been optimised.
- Its port is closed meanwhile, so it holds [a lock on its id](bugs/second-start-joins-under-running-name.md). The first version had none, and let a second start join too.
- It says in its status that it is cold, and starts from the deepest cut of its intake. Its peers' asks then grow as its loop keeps up.
- It is ready once the rehearsal has ended, its compilers are quiet, and it takes all its asks.
- Since it has met its peers by then, it knows whether it is needed. `Warming.need` has the rule.

The pages can no longer wait for the compiler, since that directive would stop the real loop too. The last turns are played slowly instead, until the compilers have been quiet for 0.7 s. That took about 23 core-seconds, against 20 with the directive.

**A first start still rehearses alone,** and then joins and ramps up. With no warm peer, it could not tell a new fleet from a rebooted one. Hurrying every new fleet would start each one cold, though no page is waiting. An embedded server also rehearses alone, since an app's compilers may never be quiet.

**A crashed server still opens its port early.** An app that has only its own sidecar would otherwise wait three times as long as before. Only `/ready` waits, and the app's first 100 pages end the warm-up.

## One server returns

Six servers in three zones had `worst-friday`'s backends, with fewer keys, and disks, a relay and a controller. One server had two EPYC cores and 150 of the 220 pages a second. All the other processes shared two more cores, and the other servers had only the quick compiler.
That server was killed, and started again from either build in turn. The others were so short of time that they would have hurried it, so these runs have that rule turned off. The machine's load was about 100 on 32 cores, which halved their speed.

| three runs each | seconds to be ready | compiling in the next 5 s, core-seconds | other threads in the first second | slow pages, from 2 s before to 4 s after |
| --- | --- | --- | --- | --- |
| With no memory, before | 39, 51, 43 | 2.8, 3.4, 3.0 | 0.84, 0.78, 0.91 | 686, 333, 816 |
| **With no memory, after** | 36, 42, 35 | 1.0, 1.0, 0.8 | 0.55, 0.56, 0.46 | **37, 73, 5** |
| After a crash, before | 16, 19, 15 | 4.7, 4.3, 4.6 | 0.94, 1.12, 0.97 | 45, 668, 90 |
| **After a crash, after** | 27, 48, 22 | 2.4, 0.7, 1.7 | 0.64, 0.69, 0.45 | **16, 77, 0** |

The price is in the last row: a crashed server takes pages later, while others can carry them.

The parts were tried one at a time while the machine was quiet, in one run each. No page was slow in any but the first.

| | seconds to be ready | compiling in the next 5 s | worst p99 of a second from then on, ms |
| --- | --- | --- | --- |
| With no memory, as it was | 26 | 1.1 | 102 |
| In the fleet, but hurried by its peers: 800 turns | 8.5 | 3.7 | 78 |
| **In the fleet, until the compilers are quiet** | 24 | 0.55 | 49 |
| That, with the JVM's back-off for long queues turned off | 22 | 0.48 | 87 |
| A new machine, as it was | 21 | 1.1 | 71 |
| A new machine: alone, and then the ramp | 29 | 0.58 | 37 |

The second row was a surprise. With a spare core for the compiler, a third of the rehearsal and a few seconds of real asks did as well as the whole of the old rehearsal. So hurrying a server by mistake costs little, and the rule errs that way.

## Forty machines

`worst-friday.yaml` ran once at `bb1f0621`, on machines of 8 cores, of which several lost 3 to 4 to their hosts. That build also has the intake and other changes, so the gain is not this design's alone. No warm-up was cut short.

| slow pages in the window | 0.9.0, seeds 1 to 3 | `bb1f0621` |
| --- | --- | --- |
| The zone returns, 325 s | 3.1, 9.0, 4.0% | 0.11% |
| 330 s | 2.2, 1.6, 1.1% | 0.15% |
| The crash, 400 s | 1.1, 0.36, 0.92% | **4.2%** |
| 405 s | 2.6, 1.5, 0.73% | 0.25% |

The 0.9.0 runs are [from other machines](disks-at-scale.md#forty-machines-of-8-cores), on another day. On these ones, a build from before all those changes had 17% at 400 s.

**The crash's first window is not the new JVMs'.** It had 1,122 failed pages at the survivors, and the next had 178. A quarter of the keys lose both their home and their spare when half the servers die, and `facets` is five times slower just then, so that is probably the backend that fails them.
The crashed servers had those entries, and were asked from 2.5 to 4.5 s on. But then they took 3 s to ramp up. So a server that kept its entries now starts from a quarter of its keys, if a server of another zone is cold too. The first 3 s remain, and only a second spare would mend them.

**Half the servers took 18 s to be ready.** Their compilers ran on three cores for 7 s, and then on 0.2 to 0.35 for up to 10 s more, on rare paths and scrapes. "Quiet" was then a fifth of a core, as in the runs above. It is now 0.35. Neither change has been run on forty machines.

## A whole fleet reboots

Two servers on four cores had `power-cuts.yaml`'s backends, disks, and 250 pages a second. Both were killed and lost their shared memory, though not the page cache. Each figure is the seconds' worth of pages that failed or were slow, for one reboot.

| | |
| --- | --- |
| As it was, once | 20 |
| **Hurried: 40 turns, beside the join** | **3.0, 3.0, 3.0** |
| That, twice on a busier machine | 5.1, 3.5, 3.9; 3.5, 3.3, 3.9 |
| With a class-data archive | 2.5, 2.7, 2.6 |
| Java 25 | 3.3, 3.2, 3.4 |
| Java 25, with an ahead-of-time cache | 4.5, 3.6, 2.6 |

Of one start of 3.4 s, 1.2 s went to the JVM, the fleet file and the cache's file, 0.4 s to the disk's recovery, and 0.6 s to opening the backends and the cell. Meeting the peers took the rest, of which 0.5 s is a fixed wait. Touching the heap took 0.05 s, and once 0.7 s.

**Neither archive was adopted.** On Java 17 one saves 0.4 s, for 40 MB that must be made for each JDK and build, in a place that a server may write and then runs code from. Java 25's cache is 58 MB, holds no compiled code, and showed no gain through the noise. Either can be named in `TAILBLAME_JAVA_OPTS`.

## Embedded servers

Two apps on four cores started together, and got 400 pages a second at once. The whole run took 24.5 and 23.5 s before, and 24.3 and 23.0 s after. Its first second's p99 was 131 and 212 ms before, and 105 and 103 ms after. An app that joins a running fleet was not timed.

## What is left

- A server that lost its memory has no copies of hot keys, so its first pages ask its peers for nearly every key. Peers could hint their hottest keys to it. That was not built.
- A path's first use still undoes a little code. In one run, the first overload of a backend loaded 14 classes and threw away about ten methods. Loading every class at the start was not tried.
- The reboot has not been timed on machines of their own, nor with an empty page cache.
- A fleet with no `--state` directories takes a reboot for a first start, and warms up in full.
- An `http` backend still rehearses its client before the server joins, even in a hurry, [for up to 3 s](bugs/http-rehearsal-holds-up-start.md).
