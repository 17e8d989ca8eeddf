# How does a server keep serving past its capacity?

## The problem

Ten sidecars on 4 cores served 8,000 pages a second within the goal. Offered 28,000, they served 395. Ten embedded servers served none, and had not recovered 15 s after the surge.

- The sidecar's queue gave full service to its oldest pages, and gave the rest their hits, which took the time that the others needed.
- `Shedding` timed the cache's timer thread, and not the event loop that was behind.
- Round trips passed the 60 ms cap on patience, so busy peers looked silent.

Unless it says otherwise, each figure is one run of `highest-rate.yaml`'s fleet on 4 pinned cores of an EPYC virtual machine whose other cores were busy. *Good* pages are answered
in full within 150 ms. Settings were switched inside one run, 6 to 12 s each. The same setting moved by a fifth between windows, mostly with the compiler, so only larger differences mean anything.

## The first design: an allowance of pages for each turn

A probe timed the loop. Each probe granted `pages admitted × target / lateness` more pages, with a reserve of 256 for bursts.

| sidecars, offered 36,000 | good pages a second |
| --- | --- |
| A target of 4 ms | 13,300, 14,700 |
| 6 ms | 16,600, 16,200, 14,400 |
| 9 ms | 12,400, 12,800 |
| 13 ms | 12,200, 9,600 |
| No gate: only refusing whole pages, newest first | 8,500, 8,900 |
| No gate, and slices of 1 ms; of 0.5 ms | 10,300, 13,400; 12,600, 11,500 |
| Later, 6 ms with patience capped at 60 ms | 10,400, 11,600, with 2,400 to 6,600 asks a second overdue |
| Just before that, with patience from the median | 13,000, 12,500, with none overdue |

So refusing whole pages gives over half of the gain, the gate most of the rest, and the median about a tenth. A short fixed slice does nearly as well as the gate here, but an app has no slice.

The allowance was dropped on paper. If a loop is late for a reason that refusing does not cure, such as an app with many busy threads, the allowance falls to its floor. A batch job
whose misses are answered in microseconds would then get 300 pages a second. It was not committed.

## The second: a limit on waiting pages

The limit is `80 × (6 ms / lateness)²`. It needs no reserve, and a server whose pages end quickly is not limited however late its loop is.

| embedded | good pages a second |
| --- | --- |
| The allowance, offered 20,000, with a target of 8, 5 and 3 ms | 5,600 to 9,700; 11,700 to 14,000; 8,500 to 10,600 |
| The limit, offered 24,000, with 50, 80 and 120 pages | 12,800 to 13,400; 9,100 to 15,100; 13,300 to 13,800 |
| With no square | 13,400 |

It hardly depends on its constants, which is why it was chosen. The square is for a fast server, which needs thousands of pages in flight while its loop is prompt.

- **Only pages of the last 100 to 200 ms count.** Otherwise a hung backend's pages would fill the limit.
- **It is lenient until a page has been refused.** Ticks and a busy compiler alone make a loop 3 to 6 ms late.
- **Peers' asks are not refused.** Each belongs to a page that some gate has admitted, and a refusal would turn a cheap hit into a fetch. Asks make the loop late, and so push the home's own new pages out.

## Wrong guesses

- **That an app could keep a refused page's hits.** At twice the load, warm, they cost 7%. At 28,000 they left *no* good page: a refused page took about 40 µs of the app's thread, against 15, so that thread
  fell 2 s behind while the loop looked fine. A refused page now gets nothing after its first miss. The gate still cannot see a queue in front of the app's threads.
- **That a burst could wait 250 ms.** The first 5 s of a surge then had 520 pages past their deadline. It is 150 ms again.
- **Newest first.** It serves an open load well, but the pages that wait to be refused doubled the time of the other threads, probably the collector's. On paper it also starves clients that each wait for their reply. The queue is oldest first, with a short wait.
- **No speculative compiling** (`PerMethodTrapLimit=0`): 8,700 to 13,000 at 40,000 offered, against 9,500 to 15,800.
- **The median alone for patience.** With small steps it learned a distant cell too slowly, and with large ones it overshot: each failed three of `PeerCasesTest`. The old estimate stays for jitter.

## Results

0.6.0 and `58f16904` ran alternately, three times each, on a 32-core EPYC machine that ran only these three fleets. The later build has other changes too, such as late refresh.
One embedded run of 0.6.0 gave no result within its time limit. The highest rate is the last within the goal before two windows in a row are over.

```sh
taskset -c 4-13 scripts/overload scenarios/highest-rate.yaml 19000 --cpus 0-3
taskset -c 4-7 scripts/overload scenarios/highest-rate.yaml 14000 --cpus 0-3 --embedded
```

| good pages a second | 0.6.0 | the gate |
| --- | --- | --- |
| Sidecars: highest rate, of a ramp to 18,700 | 14,100, 12,600, 18,700 | 18,700, 17,100, 12,600 |
| offered 23,900 | 6,100, 9,500, 4,400 | 19,100, 19,300, 14,300 |
| offered 32,400 | 704, 56, 288 | 17,900, 17,500, 16,200 |
| offered 47,200 | 0, 0, 17 | 14,200, 13,600, 11,700 |
| Embedded: highest rate, of a ramp to 13,800 | 13,800, 13,800 | **12,100, 11,000, 10,400** |
| offered 17,600 | 17,300, 3,500 | 16,800, 17,100, 13,400 |
| offered 23,900 | 377, 0 | 15,300, 16,000, 15,000 |
| offered 34,800 | 0, 0 | 14,400, 14,300, 13,300 |
| Sidecars, in one step from 8,000 to 28,000: after its first 5 s | 84, 0, 954 | 15,300, 13,300, 9,800 |
| Pages past their deadline in that run | 59, 0, 3,303 | **52, 1,168, 1,470** |

In the ramps' overloads, 2.4 to 2.9% of served lookups were fetched, against 2.6 to 3.5% at the highest rate. The first window after had no slow page.

A workload that nothing was tuned on: `true-size.yaml` with 4 servers of 1 GB on 4 cores and ten times the workers, once each on the busy machine. Both builds held 2,600 pages a second.
Offered 3,800, 5,100 and 7,500, the gate served 2,800, 3,200 and 3,100 good pages, and 0.6.0 served 2,200, 1,500 and 8.

Four aims were **missed**:

- **An embedded fleet's highest rate is lower**, by at least 12 to 25%. Single windows have 2 to 38% slow or failed pages, though the fleet serves 15,000 later. Probably the gate refuses a passing backlog that 0.6.0 worked off. More leniency is the first thing to try.
- **Nothing shed at 80% of the highest rate.** Each sidecar run had a window below that with 11 to 15% slow or failed pages. Each of 0.6.0's had one with 2.5 to 21%. Where such a dip was traced, the compiler's time rose with it.
- **80% at three times the highest rate.** The sidecar runs gave 76% at 2.5 times, 80% at 2.8 and 93% at 3.8. By a profile a refusal costs about 20 µs, mostly in its read and write.
- **No late page.** A fleet's first surge still has them, probably from its new connections and from code that has never refused a page. Five half-second surges to 30,000 left 30 in one run, where [earlier builds](bugs/known-S6-overloaded-cell.md) had hundreds or thousands.

## Mechanisms and constants

| | 0.6.0 | now |
| --- | --- | --- |
| Mechanisms | The queue, its hits-only service, `Shedding`, `Stalls`, and the margin that followed stalls in `Round`: 5 | The queue and `ProcessorGate`: 2 |
| Their named constants | 5 + 8 + 4 = 17 | 6 + 9 = 15 |
| `RoundTrips` | One estimate, 3 constants | Two estimates, 4 constants |

That is 6 mechanisms and 20 constants before, and 4 and 19 now. The rule for `/ready` is a new feature, `StallHistory`, with 3 more. It reads the pool's ticks, since the gate's probes stop when the pages do.

Deleting the forecast has a price: a loop that keeps stalling refuses a queued page one stall later. Two cases in `AdmissionQueueTest` are expected to fail for that. Its effect under `bench --chaos` on few cores was not measured.

## The second attempt at those aims

Most of what was missed was the compiler, which the [longer warm-up](warm-up.md) mends. Some was the [collector](black-friday.md#the-collector). The gate itself changed in two small ways.

### Leniency: mostly a wrong guess

Two warm fleets of eight embedded servers ran side by side, each on 3 cores, with settings switched as they ran.

| one fleet's gate | against the gate as it was, or the other setting named |
| --- | --- |
| Shuts only when the loop is 18 ms late | Worse. Just past capacity, 9 to 56% of pages were slow or failed, against 2 to 21%. |
| None | Near capacity, 0 to 6% of pages were slow, where the gate lost 1 to 20%. In another run, with no gate, the fleet collapsed past capacity. |
| Never strict | No clear change near capacity. In overload it lost 14%, against 18%. |
| Limits 1.5 times as high, and twice when strict | Near capacity it lost 0 to 0.4%, against 0 to 7%. In overload it lost 15 to 25%, against 21 to 29%. |

So the limit is now `120 × (6 ms / lateness)²`, the nearest that one constant comes to the last row. That exact setting was not compared by itself.

### Stalls

A backlog that has just sat through a stall is refused if it could not wait through another as long. That takes no new constant and no timer. Nothing foretells a first stall:
0.6.0's test of that case passed only because it supplied the forecast. The rule's gain was not measured on real processes.

### Results

0.6.0 and `15c9d1fe` ran side by side, three times, and swapped cores each time. The machine's other cores were busy. Each build had its own JVM options.

```sh
taskset -c 2-3 scripts/overload scenarios/highest-rate.yaml 17000 --servers 5 --cpus 0-1
taskset -c 3 scripts/overload scenarios/highest-rate.yaml 14000 --servers 8 --cpus 0-2 --embedded
```

| good pages a second | 0.6.0 | now |
| --- | --- | --- |
| Sidecars: highest rate, of a ramp to 8,400 | 7,700, 8,000, 8,000 | 8,000, 8,000, 8,400 |
| offered 10,600 | 7,100, 6,700, 4,900 | 7,400, 9,700, 8,500 |
| offered 14,600 | 586, 809, 2,400 | 8,200, 8,100, 8,600 |
| offered 21,100 | 0, 102, 2 | 7,300, 8,600, 9,200 |
| Embedded: highest rate, of a ramp to 11,000 | 10,100, 9,100, 10,600 | **7,400**, 9,600, **10,100** |
| offered 14,000 | 53, 0, 0 | 11,200, 11,500, 12,100 |
| offered 19,100 | 0, 0, 0 | 12,600, 10,700, 12,200 |
| offered 27,700 | 0, 0, 0 | 12,400, **6,400, 6,700** |
| Embedded: pages past their deadline | 598, 1,126, 731 | 0, **54**, 0 |

No sidecar's page was late, and the window after each of their overloads had no slow page. Up to 80% of its highest rate, no window of either fleet had over 0.4% slow or failed pages.
Five sidecars are too few for a hub, and their last step was 2.5 to 2.6 times their highest rate. Ten sidecars on 4 cores, stepped once from 8,000 to 28,000, served 15,100 with no late page. The window in which that load fell had 4.4% slow pages.

An embedded fleet still **misses** three aims:

- **Its highest rate** was 26% and 5% lower in two runs, and 5% higher in one. Single windows still lose 12 to 24% of their pages at rates that the fleet holds a moment later.
- **At 2.7 times that rate** it served 66 and 67% in two runs, with 1.6 to 1.7 times the calm fetches for each good lookup. Fewer pages were counted than were offered, so the app's own thread had probably fallen behind, which the gate cannot see.
- **The window after** had 6 and 11% slow pages in those runs.

## The third attempt: embedded servers

**The collapse at 2.7 times was the app's own queue.** The kernel's counts showed each app thread running or waiting for a core all of the time, while the loop was only moderately late. Pages were up to 2.7 s old when
they opened, and the gate served them in full. A cache cannot tell that backlog from a batch job, which also opens pages back to back and must not be refused. So the app now says how long a page has queued, with
`openPage(queued)`, and an old page is refused as in a sidecar. `bench`'s app does so. An app that does not still has this fault.

**One refusal made the gate four times as tight for half a second.** One warm fleet of eight on 3 cores had its gate switched every 5 s. Figures are slow or failed pages in single seconds, on a very busy machine.

| offered | strict after any refusal | never strict | never strict, and twice the floor |
| --- | --- | --- | --- |
| 7,000, about its capacity | 0 to 33%, median 10% | 0 to 23%, median 1% | 1 to 57%, median 7% |
| 11,000 | 11 to 31% | 31 to 55% | 12 to 61% |
| 19,000 | 50 to 70% | 52 to 74% | 54 to 67% |

So leniency wins at capacity, and strictness past it. An app's gate is now strict only while over a fifth of its pages are refused. That took one counter, and no new named constant: `BURST_NANOS` moved from the sidecar's queue to the gate.
A run of refusals four times as long was tried first, and left a server of 300 pages a second short of its capacity in `ProcessorGateTest`. The final rule was not compared alone on real processes.

**Packing for space began just as the fleet neared its capacity.** Training dictionaries and repacking took a third of the cores for 15 s, and one window lost 73% of its pages. That work now rests while the server is busy.

### Results

0.6.0 and `66524837` ran side by side on a 32-core EPYC machine that ran only these four fleets, with seeds 1 to 3. The host took processor time from the first run, in which 0.6.0's embedded fleet gave no result in time.
The ramp was set too high, so the steps are 2 to 6 times the highest rate. This build lacks the mend to packing, and the [collection before the first page](warm-up.md#found-on-the-way).

```sh
taskset -c 3-10 scripts/overload scenarios/highest-rate.yaml 22000 --servers 8 --cpus 0-2
taskset -c 14-15 scripts/overload scenarios/highest-rate.yaml 22000 --servers 8 --cpus 11-13 --embedded
```

| good pages a second | 0.6.0 | `66524837` |
| --- | --- | --- |
| Sidecars: highest rate | 8,900, 11,700, 10,200 | **7,500, 10,200**, 10,200 |
| offered 22,100 | 18, 500, 1,100 | 8,600, 13,200, 11,800 |
| offered 30,100 | 0, 8, 0 | 7,500, 10,600, 9,800 |
| offered 43,700 | 1, 0, 0 | 6,100, 8,400, 9,200 |
| pages past their deadline | 4,519; 105; 4,831 | **24**, 0, 0 |
| Embedded: highest rate | none, 8,900, 11,700 | 8,900, 8,900, **11,100** |
| offered 22,100 | none, 0, 0 | 7,600, 11,400, 11,200 |
| offered 30,100 | none, 0, 0 | 5,900, 9,800, 9,600 |
| offered 43,700 | none, 0, 0 | 3,600, 7,000, 5,600 |
| pages past their deadline | none, 600, 86 | **1**, 0, 0 |

The embedded figures are for an app that calls `openPage(queued)`. The Spring starter and the shop do not, and so lack that gain. Before these changes, one run on the busy machine served 12,400 of 13,000 offered,
10,200 of 17,800, and 950 of 26,000. The new gate was not run without the queue time.

Fetches for each good lookup were at most 1.06 times those at the highest rate, and the window after had at most 0.21% slow pages. All three sidecar runs lost 1.5 to 12% of their pages in the window at 90 s, which 0.6.0 did not.

## A server that has just started

This section is from before the [longer warm-up](warm-up.md).

One sidecar on one core, empty, with a Redis backend and pages of 50 keys from the moment that it is ready. At 300 pages a second, which is Larkspur's peak, its first second had a p99 of 14 and 47 ms before any change here.
At 1,500, the Redis client, which no rehearsal ran, took more time than the loop. It now runs against `RedisStandIn`.

| 1,500 pages a second | first second's p99, ms | failed pages |
| --- | --- | --- |
| 0.6.0 | 175, 256, 267 | 0, 576, 1,158 |
| **Redis rehearsed** | 61, 105, 145, 219 | 0, 0, 0, 274 |
| And 1,500 or 4,000 turns, not 400, some with a rest | 104, 111, 137, 141 | 0, 0, 0, 0 |
| And further turns for up to 5 s, on a busier machine | 124 to 223 | 0, 0, 0, 204, 238, 542 |
| Redis rehearsed, and no speculation | 140, 166, 183 | 0, 271, 203 |
| Redis rehearsed, and the optimiser's thresholds ten times as high | 96, 191, 196 | 0, 234, 570 |

So it is better, and not cured. The turns for up to 5 s were committed and taken back, since every start and test pays for them. PostgreSQL's client is still not rehearsed, and Java 25's ahead-of-time cache was not tried.

Eight cold servers on 3 cores, with a backend of 280 ms, show what is left. Of about 1,530 pages of that backend:

| | failed |
| --- | --- |
| 0.6.0 | 194, 333 |
| The gate; and Redis rehearsed | 654; 213 |
| With that, 1,500 turns; the higher thresholds | 45; 25 |
| With that, no optimising compiler | **0**, with a p99 of 66 ms in the first second against 511 |

The optimiser and its profiling are the whole cause there. Doing without it costs a warm server [half as much time again](cold-start.md#the-minute-after-that-the-compiler-after-all), so it stays.

## For 0.7.0

`scripts/overload scenarios/highest-rate.yaml 16000 --servers 8`, with the servers on 3 cores, ran beside 0.6.0 with seeds 1 and 2, and swapped cores. Each release had its own JVM options. The host took some time from the first run.

| good pages a second | 0.6.0 | `3be0226d` |
| --- | --- | --- |
| Sidecars: highest rate | 9,000, 10,500 | **6,000, 7,600** |
| offered 16,000 | 670, 2,400 | 8,900, 9,100 |
| offered 21,800 | 0, 920 | 8,800, 9,500 |
| offered 31,800 | 0, 0 | 8,900, 9,700 |
| pages past their deadline | 0, 10 | 0, 0 |
| Embedded: highest rate | 8,500, 11,000 | **7,500, 6,500** |
| offered 16,000 | 0, 0 | 7,200, 8,400 |
| offered 21,800 | 0, 0 | **5,000**, 7,400 |
| offered 31,800 | 0, 0 | 3,800, 5,500 |
| pages past their deadline | no verdict in time, 214 | **3**, 0 |

**The highest rate is 28 to 34% lower for sidecars, and 11 to 41% for embedded servers.** That is worse than the third attempt's runs. One earlier pair of sidecar fleets, at `9f1e3959`, gave 10,100 against 6,500,
but only because 0.6.0 had two bad windows early. It was within the goal again at 12,000.

The cause is only partly known. [The compiler options](warm-up.md#what-the-compiler-options-cost) cost about an eighth in one run. A gate three times as lenient gave 10,600 against that 10,100, which is within the noise.
The changes to peers between those two commits were not timed apart, and the two runs were on different machines.

### Did the last changes lower the highest rate?

We suspected them, since 9f1e3959 had once reached 10,100 pages a second. So five sidecar ramps ran side by side, twice, each on three cores.
The highest rates were at most 5,000 with 9f1e3959, at most 6,000 with the last build, and at most 4,500 with that build's rests switched off.
The host withheld 1,789 core-seconds, and every ramp's load fell behind. So these are not capacities. They show no loss from those changes, but are too noisy to rule one out.

## What the fixes since 0.7.0 cost

The gate, the admission queue and the deadlines all changed after 0.7.0. So `scripts/overload scenarios/highest-rate.yaml 16000 --servers 8` ran on 3 cores of a machine that did nothing else, alternately with 0.7.0 and with 27b9bbfd, three times each.
Each figure is the pages a second that were served within the goal.

| | sidecars | 0.7.0 | embedded | 0.7.0 |
| --- | --- | --- | --- | --- |
| The highest rate that meets the goal | 11,600, 8,000, 7,500 | 8,000, 11,600, 0 | 12,100, 9,500, 7,500 | 9,000, 8,500, 0 |
| Offered 16,000 | 11,600, 12,500, 15,600 | 9,800, 11,600, 7,600 | 12,300, 11,600, 14,000 | 10,000, 12,200, 8,700 |
| Offered 21,800 | 12,700, 12,800, 13,800 | 11,100, 12,500, 8,500 | 9,300, 10,000, 12,200 | 8,800, 10,100, 6,700 |
| Offered 31,800 | 10,700, 11,900, 12,000 | 9,300, 10,200, 570 | 8,900, 8,600, 10,700 | 8,600, 9,600, 4,900 |

The host took 1,106 core-seconds from 0.7.0's third run, and 229 from the new code's, so the third pair says little. In the other two, goodput is level.
In one of them, the new sidecars fetched for 4.8% of their lookups at 16,000 pages a second, against 3.3 and 3.4%. In the other they fetched for 3.5%.
