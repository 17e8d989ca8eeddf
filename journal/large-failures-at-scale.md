# Do large failures cost the same on real processes, and at true size?

Zones, splits, the relays' stand-ins and recovery after a crash were mostly judged in virtual time, where code, a JVM's start and a byte on the wire cost nothing. These questions need real processes. Each was written down before its runs.

1. Can one quiet machine with 32 cores carry `worst-friday.yaml` without its disk? And do `lean-split`, `lean-crash`, `lean-dark` and `lean-relays` score there as they do in `simulate`?
2. If 32 cores cannot carry it, does `worst-friday.yaml` hold on forty machines?
3. With caches of 26 GB and values of 20 KB, how long does a returning zone take to refill, and do pages keep the goal meanwhile? Twelve such caches need twelve machines.
4. Does [the route](one-route.md) hold through a lost zone when each zone has several cells? That takes about 200 servers, each with links to all the others. [A hundred filled one machine](real-size.md#a-hundred-servers-on-one-machine).
5. On machines with 4 cores, `worst-friday.yaml` lost windows while a zone was away, and several machines that shed pages were short of cores. Are those windows still lost on machines with 8?

`worst-friday.yaml` is [Black Friday](black-friday.md) with JSON values and 384 MB disks. Its relays die for 30 s, two zones are cut apart for 20 s, a zone is lost for 20 s, and half the processes crash. The `lean` workloads are [18 servers on backends with few spare workers](one-route.md#the-problem), each with the one failure that it is named for. `lean-zone-loss-400.yaml` has 400 servers.

| question | answer |
| --- | --- |
| 1 | 32 cores cannot carry `worst-friday`. Splits, silent feeds and lost relays score as simulated. A crash of the whole fleet is **3.5 times worse**. |
| 2 | **No.** Three seeds lost 3, 2 and 7 windows of 60, with 0.53, 0.41 and 0.93% slow pages. |
| 3 | A zone takes pages about 80 s after it returns, and is full after 4 to 6 minutes. **Pages did not always keep the goal:** 4 windows of 80 were over in one run, and 30 of 120 in the other. |
| 4 | The route holds, but **each loss costs a window**, because every server redials every lost peer at once. |
| 5 | Not run. A later run on the same 4-core machines kept those windows, when the hosts withheld less. |

All 16 runs are below. They used 53189393, which has no disk. None of their 1.28 billion checked reads was wrong or stale.

The machines were AMD EPYC virtual machines on shared hosts, joined by [tunnels](real-size.md#the-network-alone). Their speeds differ by up to twice, and hosts often withheld cores.
Runs for questions 2, 3 and 4 overlapped in time, on separate machines. We sampled each machine and each server's `/status` every 5 s, and every 0.5 s around three of the losses.

## One machine

Each row is one run of seed 1. Scores are windows over the goal, and then slow pages.

| scenario | `bench` | `simulate` | late pages |
| --- | --- | --- | --- |
| `worst-friday --no-disk` | 52 of 60; 83.6% | 1; 0.125% | 1,539 |
| `lean-split` | 6 of 12; 5.25% | 6; 5.05% | 0 |
| `lean-dark` | 10 of 12; 34.9% | 10; 34.9% | 0 |
| `lean-relays` | 0; 0 | 0; 0 | 0 |
| `lean-crash` | **10 of 12; 60.9%** | 5; 17.3% | 0 |
| `lean-crash`, with `TAILBLAME_WARM_UP=2s` | 7 of 12; 33.1% | | 0 |

In `worst-friday` the machine was full from the start of the sale. The servers had about 21 cores, and shed up to half the pages. The load had 5 or 6, which includes the proxies that play the cut.
The host withheld up to 14 cores before the sale, and under 5 during it. We did not try it without the proxies.

**When every server crashes, the warm-up is most of the outage.** The servers opened their ports 25 s after the crash, or 8 s with the short warm-up. A simulated server takes no time to start.
A warm-up pays while other servers carry the load, and here there were none.

## Forty machines

Each server and its pages had a machine with 4 cores. Eight more ran the backends and relays, and one with 8 cores ran `bench` and the controllers.
On several machines `bench` cannot kill relays or cut zones, so those two events were taken out of the file and caused from outside, within about a second of their times.

```sh
FLEET="worst-friday.yaml --no-disk --port 7000 --relays 2 --backend-processes 20
       --servers-on s1,...,s40 --load-on s1,...,s40 --backends-on b1,... --controllers-on c"
```

| in the order run | seed 1 | seed 2, mistimed | seed 3 | seed 2 |
| --- | --- | --- | --- | --- |
| Windows over the goal, of 60 | 3 | 11 | 7 | 2 |
| Slow pages; failed pages | 0.53; 0.30% | 1.09; 0.56% | 0.93; 0.36% | 0.41; 0.30% |
| p50, p99 in ms | 25, 108 | 29, 156 | 28, 146 | 23, 98 |
| Windows over while the relays are dead, or just after | 0 | 3 | 0 | 0 |
| During the cut | 0 | | 0 | 0 |
| From the zone's loss until it is back | 2 | 7 | 6 | 0 |
| At the crash | 1 | 1 | 1 | 2 |
| Slow pages in the window of the loss; of the crash | 3.6; 17.5% | 4.0; 21.9% | 4.6; 16.7% | 0.36; 19.9% |
| Cores that hosts withheld while the zone was away, of 200 | 8 | 15 | 12 | 6 |

No page was late. In the mistimed run our cut lasted 3 s and not 20, so seed 2 was run again. Its three early windows came while the machine of `pricing` had half its cores withheld.

**The crash always costs a window, as it does in `simulate`.** Nearly every failed lookup was of `facets`. That backend is five times slower until 405 s, and can serve about 550 fetches a second just as it loses entries.
The simulated window has 7.1% slow pages. The likely reason for the difference is that simulated servers are back after 1 s, and in seed 1 the real servers took 13 to 21 s. That window alone is about three times the target of 0.1%.

**The lost zone's windows follow the machines.** The zone took pages again 20 s or more after its outage ended, so 27 servers carried 740 pages a second each for twice as long as the file says.
On two servers that we sampled, the event loop that holds every peer link took 66 to 76% of a core, and no other loop took over 10%. Servers shed pages in the first 2 s of the loss, and while the zone started and was filled.
Most of those that shed were on slow machines, or had a third of their cores withheld. In seed 1 two servers shed their first pages after returning.

## True size

This is `larkspur-machines.yaml` on 12 servers in three zones, with 0.3 of its keys and writes, a fifth of its workers, 2,400 pages a second and no slowdowns. Two zones then carry its peak of 300 pages a second for each server.
Each server had 8 cores and 32 GB. The caches were full when one zone was killed for 20 s and lost its memory. The backends have workers to spare.

| | seed 1 | seed 2 |
| --- | --- | --- |
| Windows over the goal | **30 of 120** | 4 of 80 |
| Slow pages; failed pages | 2.13; 0.52% | 0.20; 0.0004% |
| Late pages | **169** | 0 |
| Slow pages in the window of the loss | 0.03% | 2.7% |
| Seconds from the zone's return until its ports open | 17 to 43 | 15 to 25 |
| Until its servers take pages | 78 to 103 | 75 to 85 |
| What each then holds, of 26 GB | 4 to 5 GB | 9 to 10 GB |
| Until its caches are full | 295 to 340 | about 260 |

Fetches rose by a tenth at most, so the spares did their job. A server is filled at about 200 MB/s, which is near what a tunnel carries. So every server reached the fill's limit of 60 s, and took the rest as its pages missed.

Seed 1 also had 29 windows over in its warm-up, with no fault. Five of the six late pages that `bench` listed were then, on a machine with over half its cores withheld. Two such machines were replaced before seed 2.
In each of seed 2's four windows, some server's machine had 3 or more of its 8 cores withheld.

A slow machine in the returning zone of seed 1 showed two faults, which equal machines would hide:

- **One slow newcomer holds up its whole zone.** Three servers were filling at 200 MB/s when the fourth joined, 25 s later. The fourth took 60 MB/s, and the three fell to 30 or 40 for the rest of their minute.
  A donor has one scan for all its receivers, stops it while any receiver's queue is full, and starts it again for each newcomer. That is the likely cause, but we changed nothing to prove it.
- **A server whose link is full keeps it full.** The fourth server became ready with 3.9 GB, and got its whole load. It received a steady 172 MB/s, which seems to be all that its tunnel could carry. It failed every page for 15 s, and two thirds or more for another 25 s.
  It shed none, and had two idle cores. It bypassed about 4,000 homes a second and fetched ten times as much as it did later, so it was asking twice for values over the link that made them late.

## Several cells in each zone

This is `lean-zone-loss-400.yaml` on 216 servers, with `--cell-size 24`, so each zone has three cells. A real cache is at least 8 MB, so memory and the two large backends' values are 1.44 times the file's.
The run is long enough for the zone to return. Twelve servers shared each machine of 8 cores. `simulate`, with its usual two cells in each zone, has no slow page.

| | seed 1 | seed 2 | seed 3, with a second zone lost later | seed 3, with the zone's links silenced first |
| --- | --- | --- | --- | --- |
| Windows over the goal | 1 of 21 | 2 of 21 | 2 of 27 | 3 of 21 |
| Slow pages | 0.80% | 0.79% | 1.06% | 0.32% |
| Slow pages in the window of the loss | **16.6%** | **12.8%** | **19.6%**, and then **8.4%** | 1.2% |
| Late pages | 0 | 1 | 0 | 0 |

Two runs also lost a window as the zone returned, with about 2% slow pages. Its machines were then starting twelve JVMs each. The silenced run lost the window before the loss too, since the links went silent just before the servers stopped taking pages.

We guessed that the loss was slow because dying processes are silent for a while, and that a wholly silent loss would be far worse. It was ten times better. **The closed sockets are what hurts.** These are the 144 survivors of seed 2:

| half seconds | before | the loss | next | then |
| --- | --- | --- | --- | --- |
| Connections dialled | 0 | 19,500 | 19,000 | 8,000 |
| The servers' cores, of 96 | 15 | 66 | 50 | 34 |
| Of those, compiling | 4 | 25 | 21 | 12 |
| Pages served, of about 1,000 due | | 535 | 1,373 | 1,113 |
| Fetches in flight at `pricing` | 12 | 80 | 131 | 97 |

Each survivor redials each of 72 peers within 50 ms, backs off from there, and logs two warnings for each, in code that has hardly run. Pages stall, and then reach the lean backends in a burst.
That costs each server about 0.3 s of a core. A server with a machine of its own would feel it less, but the work grows with the fleet. The forty servers showed the same signs, with 3,000 dials in the first half second.

## Not tried

No machine's power was cut, and no run had a disk. Zones added no delay. [Later runs](disks-at-scale.md) had disks and power cuts.
