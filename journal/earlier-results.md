# The results of 0.5.0 and 0.6.0

These figures stood in the manual until 0.7.0, and many have not been measured since. A score is *5 s windows over the goal / slow pages*.
Figures are of 0.5.0 unless they name another release, and † marks its earlier builds.

## At full size †

Each is `./tailblame bench`, on [several machines](../docs/internals/bench.md#on-several-machines) but for the last; [the journal](real-size.md) has the layouts. Machines talk through tunnels. Alone, one carries 66 to 319 MB/s, or about 80,000 small messages a second.

| run | lookups a second | result | target |
| --- | --- | --- | --- |
| `larkspur-machines.yaml`: forty 8-core machines, true value sizes, 26 GB caches, a power loss and a rolling deploy | 591,000 | 1 window of 60 / 0.11%. p99 74 ms. A machine takes in 119 MB/s and sends 98. Two pages were late. | 0.3% of windows: **missed**, by a restarted server's first pages |
| `larkspur-quick.yaml --shrink 4`: forty 2-core machines, four lose power and return, then a split; three runs | 600,000 | 7, 4 and 5 windows of 54 / 0.98, 0.34 and 0.45%, most in the split. 15, 3 and 1 pages were late. | None: **missed**. The tunnels take as much processor time as the servers. |
| `growth.yaml --cell-size 40`, 40 servers | 600,000 | 0 windows of 72; 25 µs a lookup | |
| 200 servers, a twentieth of which lose power | 3 million | 2 of 72; 27 µs | |
| 1,000 servers, likewise | 15 million | 44 of 72 / 2.4%; 27 µs; 1,981 late pages. A policy arrives in 0.52 s, and a controller takes 0.61 core. | Two minutes: **missed**. It held for the last 55 s. Backends' tunnels are 79% busy, and lose packets. |
| 40 servers, with 200,000 writes a second | 300,000 | Every window over; a server takes 2.6 times as much | **Missed**. Fetches fill the tunnels. |
| `peak.yaml --servers 100 --cpus 0-26 --warmup 200s`, on one 32-core machine | 1.5 million | 10 of 12 / 36%; 7,872 late pages. Two other runs failed. | **Missed**. Servers, load and backends need 30 cores. |

The growth runs have five servers on each machine of 7 or 8 cores. Each cell fetches for itself, which fills the tunnels.

## Processor time

`./tailblame bench scenarios/peak.yaml --warmup 120s --duration 25s`, with `--jars` for the older releases: 40 servers on one 32-core machine, 590,000 lookups a second. Runs alternated, with the same JVM options †.

| | first version | 0.4.0 | 0.5.0 | target |
| --- | --- | --- | --- | --- |
| µs a lookup | 27.8, 26.5, 26.6 | 28.3, 27.8, 27.7 | 17.1, 17.3, 18.0; beside the first version, 17.5, 18.6, 17.1 | A third: **missed** |
| median p50, p99 in ms | 5.5, 15.6 | 5.5, 17.3 | 9.2, 19.9 | p50 up by 3: **missed** |
| miss ratio | 4.4% | 4.3% | 4.6% | Up by 15%: met |

0.6.0 took 17.2, 17.5 and 17.3 µs, alternately with 0.5.0's 19.2, 18.8 and 16.4, so its fixes have no cost that these runs can show. Its p99 was 18.6 ms, against 18 to 22, and no page was slow.
On a busy machine, a build of 0.6.0 had 150 and 12 late pages in `highest-rate.yaml --cpus 0-3`, against 0, 6 and 11 for 0.4.0.

| scenario, three at once | 0.4.0 | 0.5.0 | target |
| --- | --- | --- | --- |
| `true-size.yaml`: µs a lookup | 57, 56, 55 | 52, 52, 48 | Half: **missed** |
| `highest-rate.yaml --cpus 0-3`: pages a second, before two windows in a row are over | 7,400, 11,900, 9,600 | 10,400, 12,600, 12,600 | Three times: **missed** |
| Late pages in those overloads | 1, 0, 0 | 886, 15, 403 | None: **missed** |
| The same rate with `--embedded` | | 11,100, 14,100, 8,100 | Twice the rival's: **not shown** |

`--rival caffeine+memcached` holds 6,600 pages a second there, or 8,800 when it is [tuned](rivals.md). That is one run each, on a busy machine.

`./tailblame micro embedded` makes 18.5 million hits a second, against Caffeine's 6.6. `./tailblame versus` serves 88,000 pages a second of 200 B values on 4 cores, 35,000 to
49,000 of 2 KB and 8,300 of 20 KB. An idle server takes 0.5 to 1.1% of a core. All †.

`scripts/chaos 1 4` had 495 late pages on 4 cores and 8,362 on 2 †. With 0.6.0 it had 432 on 5 cores, and no other violation.

## Restarts

`./tailblame simulate scenarios/NAME.yaml`, and `bench` on 16 cores of one machine, with seeds 1 to 3:

| scenario | 0.4.0, simulated, one seed | simulated | real processes |
| --- | --- | --- | --- |
| `rolling` | 65% / 2.7% | 0 / 0.003% | 0 / 0.001% |
| `zone-loss` | 31% / 9.0% | 1 window of 108 / 0.018% | 3 of 108 / 0.16%: **missed**, mostly as six JVMs return |
| `deploys` | 60% / 39% | Two seeds: 3 of 168, in the split / 0.07%: **missed** | |
| `quiet-backend` | 4% | 0 / 0 | |
| `crowded`, one seed | 0 / 0.016% | 0 / 0.063% | |

The first two may miss 2% of windows, the rest none. With a 2-core machine for each server †, `rolling` had 2.8% / 0.19%, and `zone-loss` 6.5% / 0.33%.

A real server with 32 GB serves its old entries 3.3 to 5 s after it starts †. Deploying Larkspur's forty in place, in virtual time after a 12-minute warm-up, added 1% to fetches, and at most 9% to one backend's in a minute †.

## Scarce memory †

`./tailblame generate DIR --pooled --from 5000 --count 54`, and `compare` on [the 30 hard ones](scarce-memory.md). Ratios are geometric means of slow pages.

| | result | target |
| --- | --- | --- |
| Against 0.4.0, three seeds | 0.475. Windows over: 27%, against 31%. Four scenarios are over 20% worse. | 0.5 |
| Against the best baseline on the same store and pool, one seed | 0.50 | 0.5 |
| Over 20% worse than `shared-lru` | 1 of 30 pooled, and none of 48 unpooled | None: **missed** |
| `stale-policy.yaml --pool off` | 16% / 1.7%; a build of 0.6.0, whose budgets cut later, 16% / 2.2% | 9% of windows: **missed**, since space fills no faster than misses come |

Six of the thirty were looked at during tuning.

# The results of 0.7.0 and 0.8.0

This part stood in the manual until 0.9.0.

These figures were measured with release 0.7.0, unless they say 0.8.0, or that they are from after 0.8.0. The large runs have not been repeated since. Most are a **score**: the 5 s windows whose p99 was over the goal of 150 ms, and the share of pages that were slow. A failed page counts as slow.
The target is at most 0.3% of windows and 0.1% of pages. No scored run served a wrong or stale value.

The machines were virtual, with AMD EPYC processors and Java 17. Their hosts sometimes took cores away, and we say where that mattered.
A figure is from one run, unless several are listed. Some runs used a build from shortly before the release. Each section links to the journal, which has the builds, the workloads and the earlier runs.

We compare with:

- **`shared-lru`**, one cache that all backends share, and **`robinhood`**, the published tail-aware allocator. Both are policies on our own servers, so they differ from us only in how space is split.
- **The ideal cache**, a model. It is one cache for the whole fleet, with 75% of the fleet's memory. It pays nothing for messages, and loses nothing with a server.
- **Caffeine with memcached**, in the same app. See [the rivals](rivals.md).

## Black Friday

Forty servers in three zones meet slowdowns, a repricing, a deploy, and a sale at a million lookups a second in which four servers are lost. The command is `./tailblame bench --zones 3`, or `simulate`. These runs are from before overloaded backends had [prices](../docs/overload.md#an-overloaded-backend).

| where | run | windows over, of 60 | slow pages |
| --- | --- | --- | --- |
| [Forty machines](own-cores.md#the-second-series) of 4 cores, 2.5 ms apart | Seeds 1 and 2, and seed 3 with JSON values | **0, 0, 0** | 0.03, 0.03, 0.02% |
| [One machine](black-friday.md) of 32 cores | Seeds 1, 2 and 3 | 0, 0, 1: **missed** | 0.012, 0.017, 0.11% |
| | Seed 1 with JSON values | 25: **missed** | 27% |
| | `shared-lru` | 6 | 0.58% |
| | `robinhood` | 17 | 2.9% |
| [Simulated](simulated-runs.md#the-last-runs-before-070) | Seeds 1, 2 and 3, with 1.04 times the ideal cache's fetches | 0, 0, 0 | At most 0.006% |
| | `shared-lru` | 7 | 0.51% |
| | `robinhood` | 13 | 2.1% |

On one machine, the load fell a little behind with seeds 1 and 3. Seed 3's window came as the lost servers returned.
The host took 3 to 12 cores in 18 of the JSON run's 25 windows, and 139 pages were late. JSON also missed two windows with no core taken: compression takes about 28% of the servers' time there.
An earlier build had 5 to 14 windows over on forty machines. Its hosts were busier, so part of that gain is the machines'.

## At scale

Each server had a machine of its own. [The journal](own-cores.md#the-second-series) has the layouts.

| run | windows over | slow pages | why it missed |
| --- | --- | --- | --- |
| 40 servers, 200,000 writes a second | 0 of 12 | 0 | |
| 40 servers, 600,000 lookups a second | 0 of 16 | 0.001% | |
| 200 servers, 3 million lookups a second | 0 of 16 | 0.21%: **missed** | Four machines lost cores to their hosts, and had 27% of the slowest pages. |
| A zone is lost at the sale's peak; three runs | 2 of 14 each: **missed**, by one | 1.7, 1.7, 0.84% | The lost keys need about 4,400 fetches a second from a backend that can serve 2,430. It runs at that ceiling for 7 s. In one run, two pages were 3 s late as the zone returned. |
| The zones are split at the sale's peak; three runs | 5 of 5 each: **missed** | 31, 35, 6.5% | Each side fetches for itself. Up to two backends stay at their ceilings, and the excess pages fail. |

The backends of 200 servers got 1.2 times the fetches of that 40-server run, and 1.9 times those of an earlier one. The target is at most twice.
**A thousand servers were only simulated.** There, 200 servers made 1.5 times the fetches of forty, and 1,000 made 0.6 times.
Forty machines with true value sizes and 26 GB caches were last run [with 0.5.0](real-size.md).

## When a zone fails

These runs are from after 0.8.0, in three zones, over backends with few spare workers. [The journal](one-route.md#on-real-processes) has the workloads. The two rows on zones under "At scale" are from before the route changed, and before overloaded backends had [prices](../docs/overload.md#an-overloaded-backend).

| run | windows over | slow pages | with 0.8.0's route |
| --- | --- | --- | --- |
| A zone is lost for 20 s, on real processes on one 32-core machine; three runs of seed 1 | 0 of 8 | 0 | 3 of 8; 3.7 to 4.0% |
| The same, simulated with 400 servers; seeds 1 to 3 | 0 of 6 | 0 | 3 of 6; 17.8% |
| Two zones cannot reach each other for 30 s, simulated; seeds 1 to 3 | 0 of 12 | 0 | 1 or 2 of 12; about 3% |

## Larger failures

These runs are from after 0.8.0, over backends with few spare workers. They are simulated, with 18 servers in three zones and seed 1, unless they say otherwise.

| failure | slow pages | without the remedy | target |
| --- | --- | --- | --- |
| [Every relay is dead, and later hung](stand-ins.md); seeds 1 to 3, and once with 400 servers | 0 | 49.9% | 0.1%: met |
| The same on six real servers, which shared three cores with the relays; three runs | 0.12, 0.30, 0.18% | 64.5% with 0.8.0 | 0.1%: **missed** |
| Every server's process is killed, and [its memory stays](crash-recovery.md); seeds 1 to 3 | 3.4, 3.3, 3.3% of that minute | 24% with 0.8.0 | No window over once servers are ready: **not quite met** |

Two of the real runs lost one window, as the relays' JVMs started again. In the third, the load did not keep up. After the kill, most slow pages come while no server is up, and the rest in the first 0.75 s after that.

Other failures need more fetches than such backends can serve, so [some pages are refused whole](whole-pages.md). These figures cover only the time of the fault.

| failure | slow pages | with fetch budgets alone | a model of an ideal cache |
| --- | --- | --- | --- |
| A third of each zone is cut off, for 30 s | 10% | 42% | 6% |
| Every server loses its cache: the next 25 s | 35% | 55% | 25% |
| A feed is silent for 30 s | 59% | 71% | |

`./tailblame simulate scenarios/repeated-splits.yaml` **misses** its target of 0.1%. It had 5 of 16 windows over and 3.0% slow pages, in a build that also had [a rule that does not ship](ceilings-under-a-price.md). Before backends had prices, it had 7 and 10.4%.

## Backends with few spare workers

These backends have 1.25 to 1.5 times the workers that the ideal cache needs. The runs are `./tailblame simulate --zones 3`, with seeds 1 to 3. The target for fetches is 1.15 times the ideal cache's.
The journal has the workloads, under [late refresh](late-refresh.md) and [fleet homes](fleet-homes.md).

| workload | windows over | slow pages | fetches ÷ the ideal's | windows over with 0.6.0, which has no zones |
| --- | --- | --- | --- | --- |
| A flash sale | 0 | 0 | 1.14 | 50% |
| A repricing | 0 | 0 | 1.11 | 73% |
| Most backends have no feed | 0 | Up to 0.07% | 1.00 | 10% |
| 200 servers | 0 | Up to 0.007% | 1.07 | 100% |

Both baselines also have no window over, so this gain comes from how servers fetch, and not from the allocator.
On [real processes](lean-on-real-processes.md#with-070), the repricing had no slow page. The sale **missed** the target, with 1 and 0 of 24 windows over, and 0.26 and 0.18% slow pages.
Most of those pages failed, probably because that release's load gave up on servers that were starting.

## The allocator

These runs are `./tailblame simulate scenarios/NAME.yaml`, with seed 1 unless several figures are listed. The journal has them under [first offenders](first-offenders.md) and [the shadow cache](shadow-cache.md).

| scenario | windows over | slow pages | to compare |
| --- | --- | --- | --- |
| `first-offenders --pool off`, seeds 1 to 3, with 0.8.0 | 0, 0, 2.8% | 0.17, 0.17, 0.18% | `shared-lru`: 22%, and 0.40 to 0.45% |
| `quick-offender --pool off`, seeds 1 to 3, with 0.8.0 | 0 | At most 0.0006% | |
| `wasted-moves --pool off`, seeds 1 to 3, with 0.8.0 | 0 | 0.22, 0.24, 0.24% | 0.6.0: 14% and 0.67% |
| `deploys` | 0 | 0 | 0.6.0: 1.2% and 0.056% |
| `rolling` | 0 | 0.003% | 0.6.0: the same |
| `zone-loss` | 0 | 0.001% | 0.6.0: 2.8% and 0.088% |
| `crowded` | 0 | 0.027% | 0.6.0: 0 and 0.067% |
| `larkspur --servers 10` | 0 | 0.0004% | 0.6.0: 0 and 0.0007%, with **5% fewer fetches**. The cause is not known. |
| `short-goal`, after 0.8.0: 300 lookups a page, and a goal of 50 ms | 0 | 0.046% | |
| `another-region`, seeds 1 to 3, after 0.8.0 and before prices | 0 | 0.007 to 0.010% | |

The worst windows of `first-offenders` are very near the goal. Over twelve seeds, 1.6% of its windows were over, and two seeds had 5.6%.

On 40 workloads from `./tailblame generate` that were not used for tuning, slow pages were 0.48 times `shared-lru`'s, and 0.93 times those of 0.6.0's allocator. Those are geometric means; the plain means are 3.08%, against 4.24% and 3.05%.
Three workloads had over 1.2 times `shared-lru`'s slow pages. The worst had 0.10%, against 0.065%.

After 0.8.0, but before backends had prices, we ran 40 new workloads with large failures. Slow pages were 0.52 times `shared-lru`'s, as the geometric mean of the 38 where either had over 0.05%. The worst ratio was 1.16. [Simulate](../docs/simulate.md) has the command.

## Processor time in 0.7.0 and 0.8.0

The figures are microseconds of processor time for each lookup, with `./tailblame bench scenarios/peak.yaml --warmup 100s --duration 15s`. That is 40 servers on one 32-core machine, at 590,000 lookups a second.

| | 0.7.0 | to compare | target |
| --- | --- | --- | --- |
| Sidecars, JSON values | 17.4, with a p50 of 10 ms | 0.6.0: 19.4, and 12 ms | 0.7 times, and 6.5 ms: **missed** |
| Sidecars, random values | 16.9 | 0.6.0: 19.3. The first version, in earlier runs: 27 | No more: met |
| Embedded | 20.9, with a p99 of 20 ms | Caffeine with memcached: 36.3, and 127 ms. Its p50 is lower: 6.7 ms against 9.4. | 0.7 times: met |
| Embedded, 6 servers, on a busy machine | 40.0, 40.3, 40.0 | Caffeine with memcached and zstd: 45.2, 43.6, 43.1 | No more: met |

The load and the backends also took 8 to 12% less time in our sidecar runs, so the gain over 0.6.0 may be noise.

In three alternate runs of that command, 0.8.0's sidecars took 16.6, 16.4 and 16.9, against 0.7.0's 17.8, 16.0 and 16.0. So [the fixes cost](checks-of-0.8.0.md#what-the-fixes-cost) about 4%, which is within the noise.

**The roofline** is about 3.5 µs, by estimate. Two copies of a lookup's bytes take 0.25 µs, two waits for memory take 0.3 µs, and its share of TCP segments takes 2.9 µs.
We take five times that. Sockets and waking threads are 39% of our time, the page's own lookups 20%, peers 16%, storing 11% and fetching 8%.
No method of ours has over 3%. At 300 pages a second for each server, every waking finds the processor's caches cold. A busy server that only hits takes 0.8 µs.

`./tailblame micro embedded` makes 15.5 million hits a second, against Caffeine's 5.3. `./tailblame versus` serves 61,000 pages a second of 200 B values, 34,000 of 2 KB and 7,300 of 20 KB. Both are within the noise of 0.6.0.

After 0.8.0, a page of JSON values [over HTTP](../docs/internals/sidecar.md#http-replies) costs a server 1.3 to 1.5 times what an `MGET` does, and 1.6 to 1.9 times over HTTP/2. That is for values that the server has served before. A page of large values that are all new costs six times as much as an `MGET`.

## Past capacity

`scripts/overload scenarios/highest-rate.yaml 16000 --servers 8` ran on 3 cores, twice, side by side with 0.6.0. Each figure is the pages a second that were served within the goal. See [the journal](processor-gate.md).

| | sidecars | 0.6.0 | embedded | 0.6.0 |
| --- | --- | --- | --- | --- |
| The highest rate that meets the goal | 6,000, 7,600: **worse** | 9,000, 10,500 | 7,500, 6,500: **worse** | 8,500, 11,000 |
| Offered 16,000 | 8,900, 9,100 | 670, 2,400 | 7,200, 8,400 | 0, 0 |
| Offered 21,800 | 8,800, 9,500 | 0, 920 | 5,000, 7,400 | 0, 0 |
| Offered 31,800 | 8,900, 9,700 | 0, 0 | 3,800, 5,500 | 0, 0 |

The compiler's options explain about an eighth of the highest rate. The rest has not been traced.
Those options buy a good start. On one core, at 1,500 pages a second, a new server's first second has a p99 of 14 to 40 ms, against 242 to 308 ms with 0.6.0.

A [Spring app on Tomcat](spring-overload.md) that was offered two or three times its capacity served 18 to 55% of that capacity within the goal. That **misses** the target of 70%.

## Compression

Each figure is a multiple of 0.6.0's, with `content: json`. [The journal](when-to-pack.md) has the methods.

| | result | target |
| --- | --- | --- |
| Slow pages in 20 generated workloads with scarce memory, simulated. The release's other changes count too. | 0.08. With an earlier build, one of them gave 0.32 on real processes. | 0.2 |
| Entries in one embedded server, with values of 220 B, 1 KB, 3 KB and 20 KB | 2.5, 2.7, 3.2 and 3.1, for 1.4 to 2.9 times the processor time | 2.3 |
| Entries in the fleet of `true-size.yaml`, simulated at a quarter of its size | 1.34. Holding every key that it saw would give 1.96. | 2.3: **missed** |
| That fleet's bytes between peers | 0.26 | A third |
| That fleet's processor time | 1.22. Four fifths of the rise is inside zstd. | 1.1: **missed** |

## Feeds and sources

With no fault, the [audit's](../docs/internals/audit.md) feeds hit 97.8 to 100% of 3,000 lookups a second, on 100,000 keys with 50 writes a second. A feed that names only groups hit 93.2%, which **misses** the target of 95%.
Since 0.8.0, absent keys [get few hits in their first two minutes](probation.md). In the trial `zones`, where one key in twenty is absent, hits fell from 97.8% to 94.2%, which **misses** too. The other trials' figures are from before that.

| feed, on two or three shared cores | changes a second | the feed's median age |
| --- | --- | --- |
| [A change table](change-table.md) in PostgreSQL | 50,000 | 0.3 s |
| A change table in [MySQL](mysql.md) | 10,000 | 0.3 s |
| [The binary log](binlog.md) of MySQL or MariaDB, after 0.8.0, on four cores | 50,000 | 0.3 s |
| [Kafka](kafka.md), 12 partitions | 200,000 | 0.3 to 0.35 s |
| Kafka, 256 partitions | 200,000 | 0.8 to 1.7 s, so only 83 to 67% of lookups hit |

A miss should take under twice the processor time of the backend's usual client. **Databases miss that target.** These ratios are from `scripts/time-sources` on three shared cores, from Java and through the sidecar.

| backend | usual client | 100 B values | 100 KB values |
| --- | --- | --- | --- |
| HTTP and gRPC, with or without batches | Apache HttpClient, or a generated stub | 0.6 to 3.1 | 0.9 to 2.4 |
| Redis and Redis Cluster | Jedis | 0.5 to 7.9 | 1.7 to 3.4 |
| MariaDB | JDBC | 5.0 to 8.3 | 2.4 to 3.5 |
| PostgreSQL | JDBC | 8.8 to 17 | 2.3 to 3.8 |

A fetch runs on another thread, so that its lookup can keep a deadline. That alone makes the usual client 1.7 to 4.1 times as dear. [The journal](miss-cost.md) has the rest of the profile.

## Promises

The [audit](../docs/internals/audit.md) records what clients send and get while processes are killed, paused and cut off. These runs are of 0.8.0's last builds, with TLS and the warm-up on. Each had 4 to 8 cores of one busy machine. [The journal](checks-of-0.8.0.md) has every run.

| check | values judged | wrong or stale | what else broke |
| --- | --- | --- | --- |
| `scripts/audit --parts mixed --tls`, with 218 faults | 33 million | 1,483, by a mistake of the audit | 1 late page, 137 failed lookups that no fault excused, and one check in five of the hub |
| 20 trials of feeds, sources and zones | 20 million | 0 | Thirteen kept every line. Six had up to 5 late pages or 32 needless failures, and one of those missed its hits. In one, three zones fetched new keys 2.5 times each. |
| The trial `event-values` | 1.6 million | **1,790** | Its writers republish records that a restore undid, which 0.8.0 carried. [History tokens](../docs/kafka.md#records-that-carry-values) now prevent that: one later run had none stale in 1.7 million. |
| Two trials, upgraded from 0.7.0, back and up again | 5.1 million | 0 | Nothing |
| An upgrade from 0.7.0 and back, with change tables in three databases, and no TLS | 330,000 | 2 dropped values, on a server that had just started as 0.7.0 | Nothing |
| `scripts/chaos 1 4`: twelve runs, with no TLS | 57 million | 0 | One page was late. |

In the first row, the audit stopped excusing a feed's omitted changes before the feed was caught. With that check corrected, the parts `faults` and `omissions` judged 1.6 million values, and none was stale.

After 0.8.0, the audit also judged kinds of page, pages over HTTP, stand-ins, crashes, and upgrades from 0.8.0 and back. No value was wrong or stale. Those runs had 4 cores, where the audit asks for 8, and most broke other lines.
The last run of `faults` had 7 late pages and 2,877 failed lookups that no fault excused, nearly all on a server that was short of cores. In one run, 8 of a server's 50 hot keys expired after both relays were killed, and the cause is not known.

Spot checks add 0.5% to the fleet's fetches. A very quiet backend gets a check every 30 to 45 s, which can be 14% of its fetches, or 23% unpooled.
