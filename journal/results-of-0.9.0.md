# The results of 0.9.0

These figures stood in the manual of that release. Most have not been measured since.

These are the figures of release 0.9.0, each beside its target. **Most speed targets are missed.** Our runs served no wrong or stale value, except as [Promises](#promises) says.

A **score** is the 5 s windows whose p99 was over the goal of 150 ms, and the share of pages that were slow. A failed page counts as slow.
A figure is from one run unless several are listed. † marks a build from shortly before the release. The other runs lack only [its last fix](bugs/paused-server-serves-dropped-key.md), which concerns longer bounds and immutable values.

The machines were virtual, with AMD EPYC processors and Java 17. Their hosts sometimes withheld cores. Real runs are [`./tailblame bench`](../docs/internals/bench.md), and simulated runs are `./tailblame simulate`.
Each section links to the journal, which has the builds, every run, and the workloads that are not in `scenarios/`. [Older releases' figures](earlier-results.md) are there too.

## Black Friday

In `black-friday`, forty servers in three zones meet slowdowns, a repricing, a deploy, and a sale at a million lookups a second. Values are JSON.
`worst-friday` adds disks and four failures: the relays die, two zones are cut apart, a zone loses power, and half the processes crash.

The target is no window over the goal, and at most 0.1% slow pages.

| workload | where | windows over, of 60 | slow pages | verdict |
| --- | --- | --- | --- | --- |
| `worst-friday`, seeds 1 to 3 | [Forty machines](disks-at-scale.md#forty-machines) of 4 cores | 11, 10, 9 | 1.9, 1.5, 1.35% | **Missed** |
| The same | [Forty machines](disks-at-scale.md#forty-machines-of-8-cores) of 8 cores | 7, 8, 3 | 0.44, 0.91, 0.29% | **Missed** |
| The same † | [Simulated](reserves.md#results) | 0, 0, 0 | At most 0.005% | Met |
| `black-friday` † | [One machine](speed-of-0.9.0.md#black-friday-on-one-machine) of 32 cores | 16 | 12.8% | **Missed** |

On the machines of 4 cores, two thirds of the slow pages came as new JVMs started, after the lost zone and the crash. The hosts withheld about 15 of the 200 cores. The journal says [where the time goes](where-the-time-goes.md).
One machine is short of cores during the sale. The simulator charges nothing for processor time or for a JVM's start.

## The allocator

`shared-lru` is one cache that all backends share, and `robinhood` is the published tail-aware allocator. Both run on our own servers with `--policy`, so they differ from us only in how space is split.

| `worst-friday`, seed 1 † | `tail-blame` | `shared-lru` | `robinhood` |
| --- | --- | --- | --- |
| Simulated: windows over; slow pages | 0; 0.0047% | 0; 0.0044% | 0; 0.019% |
| Simulated: misses | 4.2% | 3.9% | 3.9% |
| Forty machines, our best run: windows over; slow pages | 6; 0.69% | 6; 0.69% | Not run |

**In this workload the allocator gains nothing over one shared cache,** and makes 9% more fetches. The likely reason is that the disks hold nearly all that repeats.

On generated workloads, the target is at most 1.2 times the slow pages of `shared-lru`. [One of forty](ceilings-under-a-price.md) **misses** that, at 1.26 times †.
The workloads on which the allocator does gain were [last measured with earlier releases](earlier-results.md#the-allocator).

## Large failures

The `lean` workloads have 18 servers in three zones, over backends with few spare workers. All these runs are †.

| failure | simulated: slow pages | real: slow pages | target |
| --- | --- | --- | --- |
| [Every relay is lost](stand-ins.md) (`lean-relays`) | 0 | 0 | 0.1%: met |
| [A third of each zone is cut off](whole-pages.md) (`lean-split`) | 4.6 to 4.9% | 5.25% | 5%: **missed** on real processes |
| Every server loses its cache (`lean-crash`) | 14.0 to 14.5% | 61%, or 33% with a 2 s warm-up | 13%: **missed** |
| `repeated-splits` | 2.6% | Not run | 0.1%: **missed** |
| A zone and then the whole fleet lose power, with disks (`power-cuts`) | 0.41 to 0.46%; one window over | 8.7%; four windows over | 1% and one window: **missed** on real processes |

The [`lean` runs](large-failures-at-scale.md#one-machine) had one machine of 32 cores, and a build from before the last changes to overload control. [`power-cuts`](disks-at-scale.md#power-cutsyaml) had several machines. When its twelve servers shared 6 cores, they failed every page for a minute after the reboot.

[At scale](disks-at-scale.md), the loss of a zone still **misses** the target of no window over †:

| fleet | windows over | notes |
| --- | --- | --- |
| Twelve machines, each with a 26 GB cache and a 16 GB disk | 11 and 31 of 80 | The zone is ready in 20 to 34 s, and full in 255 to 300 s. In 38 of those 42 windows, a host withheld 3 to 5 of a server's 8 cores. |
| 216 servers, with several cells in each zone | 1, 5 and 6 of 21 | The window of the loss has 3.3 to 4.6% slow pages. |

## Caffeine with memcached

[The rival](rivals.md) runs in the same apps with the same memory: `bench --rival caffeine+memcached`, against `bench --embedded`. Each fleet had 8 cores, and JSON values †.

| | tailblame | Caffeine with memcached |
| --- | --- | --- |
| `peak.yaml --servers 10`: µs a lookup; p50; p99 | 25.2; 11.2 ms; 24.9 ms | 36.3; 10.2 ms; 30.5 ms |
| `lean-zone-loss`, with no return: windows over, of 8; slow pages | 0; 0.04% | 8; 99.8% |
| Its misses; stale reads | 5.5%; 0 | 14 to 15%; 0.3 to 1.2% |

In `lean-zone-loss` the rival had zstd, and a copy in each zone. **It was failing before the zone was lost,** since its misses overloaded the backends. So that row compares the use of scarce memory, and not the handling of a loss.
Our run had 172 late pages, and the first of them were in the warm-up. [The journal](speed-of-0.9.0.md#the-rival-through-the-loss-of-a-zone) has both of the rival's settings.

## Processor time

`./tailblame bench peak.yaml --warmup 100s --duration 15s` runs 40 sidecars at 590,000 lookups a second, on one idle machine of 32 cores. The file is `scenarios/peak.yaml` with `content: json`. [Releases took turns](speed-of-0.9.0.md#the-release).

| | 0.9.0 | 0.8.0 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| `--zones 3`: µs a lookup | 23.0, 20.6, 21.0 | 28.6, 28.1, 28.7 | 0.73 | 0.5: **missed** |
| p50, ms | 11.7, 11.1, 11.2 | 18.6, 11.9, 12.0 | 0.93 | 0.6: **missed** |
| p99, ms | 25, 24, 24 | 41, 22, 23 | 1.05 | |
| Bytes a lookup between zones | 132 to 135 | 103 | 1.29: **worse** | |
| One zone: µs a lookup | 20.0, 16.8, 20.7 | 18.3, 15.6, 18.3 | 1.09: **worse** | 0.5: **missed** |
| p50, ms | 14.2, 13.9, 14.8 | 11.0, 11.9, 13.7 | 1.19: **worse** | |
| p99, ms | 32, 29, 33 | 26, 26, 31 | 1.23: **worse** | |

The project's first version took 36.1 and 35.1 µs in one zone, with random values, and had a p50 of 11.0 and 9.7 ms.

**The roofline** is 5.6 µs a lookup, which a bare program takes for the same messages. [Our profile is flat](lean-path.md): a third is the kernel's messages and wakings, and no method of ours has over 1.5%.
While caches are short of space and values are being compressed, a lookup took 26 µs in one zone, and 35 µs in `black-friday` †.

The next table is all †. Except for the first row, it was measured on a few cores of a busy machine.

| | 0.9.0 | to compare | target |
| --- | --- | --- | --- |
| Embedded, `peak.yaml --servers 10`: µs a lookup | 25.2 | 0.8.0: 23.2 | 0.5 times: **missed** |
| [Allocated for a page](sidecar-path.md) | 51 to 60 KB; 104 while compressing | 0.8.0: 50 KB | 5 KB: **missed** |
| [A page of 50 hits](sidecar-path.md#pages-of-hits) of 200 B | 40 µs | memcached 46; Valkey 38 | Half of both: **missed** |
| Of 2 KB | 67 µs | 73; 70 | Under both: met, within the noise |
| Of 20 KB | 305 µs | 252; 235 | Under both: **missed** |
| Of 200 B, with TLS | 54 µs | 63; 49 | Half of both: **missed** |
| Of 20 KB, [with TLS](tls-cost.md) | 664 µs | 1,176; 1,926 | Under both: met |
| [A page of JSON over HTTP](pages-over-http.md#the-cost-of-each-form-of-reply), against an `MGET` | 1.3 to 1.5 times; HTTP/2 1.6 to 1.9 | | 1.5 times: **missed** over HTTP/2 |
| [A small miss](miss-cost.md) at PostgreSQL, against JDBC | 4.1 to 8.2 times | 0.8.0: 6.2 to 9.8 | 3 times: **missed** |
| At MariaDB | 3.2 to 6.7 times | 0.8.0: 2.8 to 6.9 | 3 times: **missed** |
| [Time to be ready](warm-up.md#several-optimisers), on four cores; on one | 10 s; 23 s | 0.8.0: 16 s; 18 to 19 s | 6 s: **missed** |

## Past capacity

`scripts/overload highest-rate.yaml 24000 --servers 8 --cpus 0-3` ran with JSON values, [once for each release](speed-of-0.9.0.md#the-highest-rate) †. Each figure is the pages a second that were served within the goal.

| | 0.9.0 | 0.8.0 | target |
| --- | --- | --- | --- |
| The highest rate that meets the goal | 9,800 | 8,200 | 2 times: **missed** |
| Offered 24,000 | 11,400 | 8,900 | |
| Offered 33,000 | 11,100 | 11,700 | |
| Offered 48,000 | 7,800: **worse** | 11,300 | |

## Disks, feeds and forecasts

All these are †.

| | figure | target |
| --- | --- | --- |
| [`large-catalogue`](reserves.md#results), whose values are five times the memory: slow pages, simulated | 0.006, 0.012, 0.005% | 0.01%: **missed** with one seed |
| The same with an eighth of the memory | 0.010, 0.015, 0.016% | 0.01%: **missed** |
| [Larkspur after a day](disk-tier.md#larkspur-after-a-day), with 128 GB disks: misses, in a sampled simulation | 0.38%; 0.56% in three zones | 0.6%: met |
| [Processor time](disk-log.md) when 5% of lookups read the disk | 1.5 to 2.0 times | 1.25 times: **missed** |
| [The binary log](binlog.md#runs) of MySQL or MariaDB, on four cores | 50,000 changes a second, at a median age of 0.3 s | |
| [`plan`'s forecasts](sizing.md#the-disk-forecast-was-taken-out) that are within 20%, of 473 | 59%; 90% are within a factor of 2 | 90%: **missed** |

## Promises

These checks ran on a few cores of a busy machine. Each records what clients send and get while processes are killed, paused and cut off.

| check | answers judged | wrong or stale | what else broke |
| --- | --- | --- | --- |
| [The audit](audit-of-0.9.0.md), with TLS: 27 runs and 1,336 faults, with an upgrade from 0.8.0 and back | 67 million | 0 | **It does not pass.** Nineteen runs broke a line, mostly by late pages or needless failures on full cores. Four trials missed 95% hits. Eleven keys were fetched twice at once. |
| `scripts/chaos 1 4`: twelve runs, with 943 faults | 55 million | 0 | **Two runs failed,** with 7 and 58 late pages. |
| [The scripts that reproduce past bugs](regressions-of-0.9.0.md): 269 of 339, and all on an earlier build | | None that is new | Fourteen bugs still show, all of which 0.8.0 had. Nine scripts were right only in a second run. |
| [An independent record](record-of-0.9.0.md), written by a model from the manual alone: four runs, one of them an upgrade | 1.8 million | 0 | Up to 0.6% of replies were late, by at most 1.7 s. |

On earlier builds, that record found two ways to serve a dropped value. Both are fixed. The second fix came after the checks above, and changes only backends with a longer bound or `feed: immutable`. One more record then had no wrong or stale answer in 260,000, but 4.5% of its replies were late, on shared cores. [Known issues](../docs/known-issues.md) lists the bugs that are open.
