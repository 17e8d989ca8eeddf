# Does the design hold when each server has its own cores?

## The questions

[Black Friday on one machine](black-friday.md) filled all 32 cores in six runs of six: the servers took 23, and the load and backends 5. So those runs cannot say
whether the design misses the goal, or only the machine. Three questions need more machines:

1. Does the whole scenario hold in three zones, with a machine for each server and 2 ms between zones? Does it hold through a split between zones, and a zone's loss?
   Holding means at most 0.3% of windows over the goal, at most 0.1% slow pages, and no violation.
2. Do 40 servers hold 200,000 writes a second? One machine is tried first.
3. Do 200 servers hold 3 million lookups a second, with at most twice the fetches of 40 servers? A hundred servers [already fill one machine](real-size.md#a-hundred-servers-on-one-machine).

The smallest set for the first question is a machine for each server. Five servers on one machine [filled its tunnel](runs-on-many-machines.md#larkspuryaml-in-real-time) at 600,000 lookups a second.
Machines of 2 cores [ran out of processor time](runs-on-many-machines.md#until-it-breaks) at 870,000, and a zone's loss gives each survivor the load of 1.5 million. So each gets 4 cores.

The first run left a further question: are the sale's slow pages caused by the machines' stalls, by their TCP, or by our hubs, ticks and threads? The same set is needed to tell.

One machine did not answer the second question: the storm filled its 32 cores, and 98% of pages failed. So that question also gets a machine for each server, of 3 cores.

Three more for the set of 4-core machines: does the storm hold with a fourth core, do a split and a lost zone hold at the usual rate, and do they hold at the peak when values compress?

After those runs, [two changes for slow servers](slow-server.md) helped in the seeded simulation. Do they help a real fleet in the sale? One machine cannot tell, because there all servers share the same cores and stall together.
That needs the same 40 machines, for one short run. The first three questions are then [asked again](#the-second-series) of the code that is released.

## The method

The machines were EPYC virtual machines on shared hosts, with 4 GB a core and Java 17. Their speed differs by up to twice, and in most runs a host withheld one or two cores from one of them.
Their network is a tunnel that uses their own cores. An idle round trip took about 2.5 ms between any two, so no delay was added between zones. **A hop inside a zone thus cost five times what `simulate` assumes.**

Each server's machine also made and verified its pages. Backends had ten other machines. Every reply was checked.

```sh
FLEET="black-friday.yaml --zones 3 --port 14000 --servers-on s1,...,s40 --load-on s1,...,s40
       --backends-on b1,...,b10 --controllers-on c1,c2"
```

The scenario ran unchanged to its end at 450 s. It then went on for 150 s, with a second sale. From 482 to 502 s one zone was cut off from the other two, from outside. Each side had a controller, and
reached the backends. At 530 s `lose_zone` killed 14 servers for 20 s. A killed process closes its sockets, so only the split tried silence.

No run served a wrong or stale value, or made a duplicate fetch. Every violation was a late page. The runs of the first series checked 2.4 billion reads.

## Black Friday

**The target was missed in all four runs** of the first series. It was met in [the second](#the-second-series). Each cell gives the windows over the goal, and the slow pages. Runs 3 and 4 had the same machines.

| | run 1 | run 2 | run 3 | run 4 |
| --- | --- | --- | --- | --- |
| Servers' code | `4b4eaf73`, with hubs | about `c2ac901f` | `5b779275` | `6f7a8d6f` |
| Seed, values | 1, random | 1, random | 2, random | 3, JSON |
| **The whole scenario, of 60** | **21; 3.13%** | **5; 0.33%** | **14; 0.77%** | **8; 0.60%** |
| Slowdowns and the repricing, of 22 | 1; 0.16% | 0; 0.05% | 0; 0.05% | 0; 0.04% |
| The sale, of 8 | 8; 4.71% | 0; 0.21% | 0; 0.01% | 0; 0.36% |
| The sale, as four servers are lost and return, of 8 | 7; 7.03% | 5; 1.11% | 5; 1.88% | 7; 2.12% |
| Its end, and the deploy, of 22 | 5; 1.25% | 0; 0.06% | 9; 0.82% | 1; 0.11% |
| Fetches for 100 lookups | 6.67 | 6.75 | 6.83 | 4.80 |
| Pages a second after the scenario | 20,000 | 20,000 | 5,000, with no sale | 20,000 |
| The split, of 5 | 5; 31% | 5; 35% | 5; 14% | 5; 8.5% |
| The 25 s after it, of 5 | 4; 2.0% | 0; 0.12% | 0; 0.02% | 4; 1.5% |
| The zone's loss and return, of 14 | 14; 21% | 8; 15% | **0; 0.05%** | 13; 8.5% |
| Late pages, in all 600 s | 22 | 1, as the zone returned | 0 | 0 |
| Checked reads | 351 million | 351 million | 243 million | 351 million |

In the sale a server took 0.7 to 0.8 cores. Without hubs, its p50 was 43 to 60 ms and its p99 82 to 146 ms, so this network leaves little of the goal to spare.

### Wrong guesses

In run 1 the sale was over the goal with 1.3 to 2.5 cores idle on each server's machine, and no backend to blame.

- **One event loop is full.** It seemed to take 60 to 84% of a core. But Linux cuts threads' names short, and that was the sum of four loops.
- **The hosts freeze a machine.** A probe on every core woke each 5 ms. In two sales of 2 minutes, no core of 50 machines stalled for 40 ms.
- **The machines' TCP, which is BBR, paces small messages.** CUBIC changed nothing: see below.

### It was the hubs

One running fleet switched design every 10 s by the wall clock, for three rounds, at a million lookups a second. The first 3 s of each turn were left out. This is `dc5ea6e9` with those switches.
Latencies are the medians of 200 ms windows. The first figure is with BBR, and the second with CUBIC.

| | p50, ms | p99, ms | slow pages | a server's cores | packets a second, in |
| --- | --- | --- | --- | --- | --- |
| Hubs and ticks | 59, 60 | 113, 110 | **1.85, 3.00%** | 0.65, 0.66 | 35,000 |
| The same, on one loop | 63, 61 | 113, 102 | 1.74, 1.14% | 0.58, 0.60 | 34,000 |
| Ticks, and no hub | 46, 46 | 81, 79 | **0.00, 0.00%** | 0.67, 0.68 | 46,000 |
| Neither | 48, 48 | 89, 85 | 0.01, 0.00% | 0.69, 0.72 | 52,000 |

A hub's machine sent 100 MB/s where the others sent 30. Pings showed queues of 40 to 200 ms in the network, nearly all on one machine's path, and those windows had six or more times the slow pages of calm ones.
In a cell of 13 at this rate, direct links already share their writes, so the hub saved only 3%. Since `c2ac901f`, a small cell among several has no hub.

In one cell of 40, on `peak.yaml`, the hub still pays. It took a server from 0.42 to 0.36 cores, for 3 ms at p50. Both had a p99 near 52 ms, and the whole run had 0.002% slow pages.

### The repricing: a fault of the lab

Run 1 had a window over the goal as the repricing began. `pricing` was at 60% of its workers, yet its fetches took 15 to 36 ms for 4.5 ms of service. A simulated backend published each write on the loop that answers fetches.
That takes the log's lock, which each of forty readers holds while it walks 12,500 changes. Writes are now published on another thread, and still acknowledged only after that (`bd1aa845`).
The repricing's worst p99 went from 184 ms to 113. The hubs went in the same step, so the cause is inferred.

### What still misses

None of these was mended until the second series.

**One limping server slows the others' pages.** In run 3, 13 of the 14 windows came while a host withheld 1.5 to 2.1 of one server's 4 cores. Most of the slow pages were other servers'. Run 4 had such a server throughout.
The likely reason is that one prompt answer to a ping makes a silent peer a home again, so a server that is late half the time is asked half the time. A wait that grows with each relapse is the next thing to try.
It would cost fetches, so it needs the seeded simulation first.

**Losing four servers in the sale costs its window** in every run, with a p99 of 169 to 182 ms once the hubs had gone. The windows in which they restart were over too.
Each run also had a limping server then, so the two causes were not told apart. A restarted server was ready after about 17 s, and then took its whole load while it pulled 20,000 entries a second; in run 2 about 240 pages were shed.
The lab adds to this: from the event's end until a server is ready, that server's machine sends its pages to the others over the network.

**A split or a lost zone at the peak overloads the lean backends.** Each key is kept by one zone, so a third of the fleet's memory goes, or two thirds for the smaller side of a split. In run 2 the hit ratio of `facets` fell to 88%, where it needs 94%.
`facets` and `recommendations` then ran at their ceilings of 2,430 and 2,100 fetches a second until the zone was back. JSON values, which compress, halved the slow pages or better.
At the usual rate a lost zone cost no window. The split still did, but only for `recommendations`, which the scenario had slowed fivefold just then. A split with no slow backend was not tried.
Keeping a key's spare in another zone might help with both, and was not built.

**Two leaders share a backend unfairly.** In run 1's split, the side with 13 servers got 87% of what `recommendations` could do. I first took their budgets for too low, having forgotten that slowdown: the backend was full.

## A storm of writes

The storm has 40 servers in one cell, 100 backends of 100,000 keys and 10 workers each, 200,000 writes and 300,000 lookups a second. A minute is scored, after 150 s.

| machines | commit | windows over, of 12 | slow pages | p50, p99 ms | fetches for 100 lookups | a server's cores | late pages |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One of 32 cores, with 2 relays | `dc5ea6e9` | 12 | 100% | 500, 907 | 17.5 | 0.64, with none idle | 86,434 |
| 3 cores each, with 4 relays | about `bd1aa845` | 7 | 1.54% | 60, 162 | 21.9 | 0.74 | 0 |
| 4 cores each, with 4 relays | `5b779275` | **0** | 0.19% | 46, 117 | 21.2 | 0.68 | 0 |

So with 4 cores the windows hold, but slow pages are twice the target, and several windows late in that run's warm-up were over. Much of the gain is the machines'.
In the second run, fetches from the backends' machines that lost most time to their hosts took 20 to 27 ms, against 10 to 14 from the others.

**The collector took 43% of a server's time** on the one machine. `Refetcher` kept up to 2,048 changed keys for each backend, in linked maps, and the storm replaced them all the time. So each key lived just long enough to be copied and promoted.
`KeyLine` now copies keys into arrays that it uses again (`fd9656aa`). In the next run collecting took under 0.02 cores. But that run also had heaps of 1 GB, where the one machine had about 200 MB. So the change was also tried alone, on two lone servers with 200 MB heaps, side by side on busy cores. Collecting took 0.048 cores before it and 0.006 after.

Reading every change is the largest cost that is left, at 0.28 cores, or 1.4 µs a change. About half of it is waiting for the store's index, mostly for keys that the server does not hold.
A quarter went to the miss curves, which took two locks for each key. They now hear of 32 keys at a time. The thread then took 0.21 cores, though on other machines. Only sending each server fewer keys would remove the rest.

## Two hundred servers

`peak.yaml --duration 80s`, with 3 cores for each server, at about `bd1aa845`. The 200 had `--servers 200 --relays 4`, which makes four cells of 50, and a machine for each backend. One run each.
The forty were switching between hub and mesh, as above. On one 32-core machine they had no slow page and made 39,500 fetches a second, probably because they skipped hops. The ratio below uses the lower figure.

| servers | lookups a second | fetches a second | windows over | slow pages | p50, p99 ms | a server's cores | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | 591,000 | 24,100 | 0 | 0.002% | 27, 60 | 0.40 | 0 |
| 200 | 2,960,000 | 46,500 | **9 of 16** | **1.54%** | 71, 160 | 0.45 | 0 |

**The fetches are within the target**, at 1.93 times. They were still falling, and in the last 40 s were 1.75 times. **The goal was missed.** The last seven windows held it, at 138 to 150 ms.

Nothing was full: a server's machine had about a core idle, the controller took a tenth of a core, and no backend queued. The time went to round trips. Pings took 4.8 ms at the median, and a fetch took 14 to 26 ms for about 4 ms of service.
A miss that leaves its cell makes four such trips, some through hubs, and while the caches fill nearly every page has one. The busiest hubs sent 92 and 113 MB/s, where others sent 11. Neither a mesh nor warmer caches were tried at this size.

## What the lab costs

A profile of the driver, at 2,000 pages a second on busy cores, put 35% in socket calls and waking. Drawing keys, verifying bytes and finding a key's writes took 5 to 8% each, and nothing else as much. The backends spend 37% in the kernel, and are as flat.
No single change would save a tenth, so only the backends' rows were changed, to a flat array. That was not timed alone.

## The second series

Three things had changed: [rests and the choice of gateways](slow-server.md), [a healed zone's keys](bugs/healed-zone-owned-nothing.md), and no hub in any fleet of several cells.
The method is the same. These are all the runs, but for the trial in the first of those entries. With that trial they checked 1.9 billion reads. None was wrong or stale, and no fetch was a duplicate.

### Black Friday again

**The scenario's target was met in all three runs.** They ran `707fb317` in turn on one set of machines. Each had the second sale, with its split and its lost zone.

| | seed 1, random | seed 2, random | seed 3, JSON |
| --- | --- | --- | --- |
| **The whole scenario, of 60** | **0; 0.03%** | **0; 0.03%** | **0; 0.02%** |
| Its worst window's p99, ms | 101 | 98 | 112 |
| The sale, as four servers are lost and return, of 8 | 0; 0.06% | 0; 0.04% | 0; 0.03% |
| Fetches for 100 lookups | 6.70 | 6.73 | 4.64 |
| The split, of 5 | **5; 31%** | **5; 35%** | **5; 6.5%** |
| The 25 s after it, of 5 | 1; 0.41% | 1; 0.54% | 0; 0.03% |
| The zone's loss and return, of 14 | **2; 1.7%** | **2; 1.7%** | **2; 0.84%** |
| Late pages, in all 600 s | 0 | **2** | 0 |

Part of the gain is the machines'. While the four servers were away or starting, hosts withheld 0.11 to 0.14 cores from the average server, and 0.7 to 1.0 from the worst. In the first series they withheld 0.15 to 0.21, and 0.9 to 1.7.
The fair comparison is [the trial](slow-server.md#on-forty-machines), in which one fleet switched designs, and slow pages fell to a third. With three very slow servers in one zone, that fleet still missed the goal.

The two late pages took 2.8 and 3.1 s, at one healthy server, as the lost zone returned. In those seconds its machine had 13 TCP timeouts, and two of its feeds fell silent. Four other machines had timeouts too.
So the network was losing packets. That these two pages waited for lost packets is inferred.

Seeds 1 and 2 ran with a load that tried every server before it gave up a refused page (`311499cc`). That eased the workload, so it was undone, and seed 3 ran with the usual four tries.
Here a sender avoids a server after its first refusal, so only a few pages are refused at each restart. With four servers away, one such page in 2,000 would have run out of tries, and with a zone away one in 27.
By that arithmetic it changes no figure of the scenario, and a few tens of the 1.4 million pages around the zone's loss.

### Can the backends carry a lost zone?

Not at first. Each key is kept by one zone, so a third of the keys must be fetched again when they are next read. This table assumes unlimited memory, and no copy in another zone. It is worked out from the scenario's rates and skews.

| fetches a second | its workers can do | the lost keys need: 0 to 5 s | 5 to 10 s | 10 to 15 s |
| --- | --- | --- | --- | --- |
| `facets` | 2,430 | **4,400** | 1,710 | 900 |
| `recommendations` | 2,120 | **3,790** | 1,610 | 950 |

So `facets` owes 30,500 fetches in the first 10 s, and can make 24,300. Cells' copies of the hottest keys take some of that away. With seed 1, both backends ran at their ceilings for about 7 s, and no other backend queued for long.
The first window had 20% slow pages with random values, and the second had 2.6% and 0.9%. With JSON the first had 9%, and the second none.
A simulation at a quarter of the size agrees: 21%, and then 0.5%.

With seeds 2 and 3 the other window over the goal was at the zone's return, with 1.9 and 1.4% slow pages. Most of those were the returning servers' own. Several became ready together with empty caches, and for 2 s a quarter or an eighth of their zone's pages took over 134 ms.

The only cure for the first window is a second copy in another zone. I tried the cheap way to get one: a key's *next* cell values its copy at a half, and not a sixteenth.

| simulated at a quarter of the size | fetches for 100 lookups, before the loss | slow pages in the first window | windows over |
| --- | --- | --- | --- |
| As released | 6.3 | 21% | 1 |
| For the backends that keep spares | 6.3 | 22% | 1 |
| For every backend | 6.7 | 10% | 5 |

Neither helps, so neither was kept. Moving each spare out of its cell, to another zone, is a larger design, and was not built.

### Nor can they carry a split

The smaller side loses two thirds of the fleet's keys, and the larger side a third. So each key that is read must be fetched again. Over 20 s that is 5,600 fetches a second for `facets`, which can do 2,430.
It is 5,200 for `recommendations`, which the scenario has slowed fivefold just then, to 420. With random values both ran at those ceilings until the split healed. With JSON, cells held more copies, and only `recommendations` did.

The sides shared them fairly with seed 1: the smaller had 46% of the fetches of `facets`, and 28% of those of `recommendations`. Nothing was changed to make them.
A fleet that must hold through a split at its peak needs each zone to hold the working set, or backends with over twice these workers.

### The storm, and two hundred servers, again

These ran `311499cc`, once each. No server restarts in them, so the load's tries did not matter.

| | cores a machine | windows over | slow pages | p50, p99 ms | fetches a second | a server's cores | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200,000 writes a second, 40 servers | 4 | **0 of 12** | 0 | 36, 67 | 63,000 | 0.64 | 0 |
| `peak.yaml`, 40 servers, 591,000 lookups a second | 4 | 0 of 16 | 0.001% | 23, 62 | 39,300 | 0.34 | 0 |
| `peak.yaml`, 200 servers, 2,960,000 | 3 | **0 of 16** | **0.21%** | 44, 117 | 45,700 | 0.46 | 0 |

The 200 made 1.16 times the fetches of the 40. But the 40 made far more than before, probably because they skipped hops. Against their earlier 24,100, it is 1.90 times.

Without hubs, the 200's p50 fell from 71 ms to 44, and a server's cores went from 0.45 to 0.46. The changes for slow servers came in the same step, so the gain is not the mesh's alone.
Slow pages are still twice the target. Of the pages over 134 ms, 27% were the own pages of four servers whose hosts withheld 0.5 to 1.3 cores. The fifth of the servers that lost most time had 48%, and the fifth that lost least had 8%.

A thousand servers were not tried on real machines.
