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
