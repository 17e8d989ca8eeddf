# What fills the machine on Black Friday?

## The question

The target has 40 servers in three zones meet a sale of a million lookups a second, while the hottest keys are rewritten 24,000 times a second and four servers are lost. It holds in virtual time, where code takes no time.
Does it hold on real processes, on one machine with 32 cores? If not, is it the servers that fill the machine, or the load and backends?

## The cut scenario

The scenario was cut to the sale. Its backends, keys and workers are unchanged. The load rises to 5,000 pages a second in 50 s, and to 20,000 between 60 and 65 s. Four servers are killed at 85 s and started
again at 90 s. The run ends at 100 s, before they return. So the caches are emptier than in the whole scenario, and there is no slowdown, repricing or deploy. The machine was an EPYC virtual machine that ran nothing else.

## The first runs

`53dbfe71` and `a71f1a78`, which adds the [longer warm-up](warm-up.md), ran alternately. The host took much of the processor time from the first run of each.

| | before | with the warm-up |
| --- | --- | --- |
| Windows over the goal, of the sale's 8 | 8, 8, 6 | 8, 7, 6 |
| Failed pages | 84, 12, 12% | 24, 5.3, 5.6% |
| Pages past their deadline | 38,325; 982; 172 | 429; 69; 354 |
| Cores for compiling in the sale's first 10 s, in the last two runs | 5.4 to 7.5 | 2.9 to 3.3 |

No value was wrong or stale. In the sale's best windows the p50 was about 65 ms and the p99 110 to 130 ms. The machine was full, so the sale's start and the loss each put it over:

| cores | at 5,000 pages a second | at 20,000 |
| --- | --- | --- |
| Servers' own threads | 17 | 21 |
| Servers' collectors | under 0.1 | **1.6 to 2.2** |
| Servers' compilers | 1 to 2 | 0.7 to 3.3 |
| The load | 0.9 | 2.4 |
| Backends | 1.9 | 2.6 |

So the servers fill it. The load and backends take a sixth.

## The collector

Our guess was that each server kept the feeds' changes alive. That was wrong: nine servers with the same load each, and cores to spare, spent 0.01 cores on collecting, and 2.5% of their time on feeds.

The collector's log had the cause. One pause ran for 15 ms, against a target of 5. G1 answered by shrinking the young generation from 230 MB to one region of 8 MB, so that it collected
thirty times as often, at 4 ms each time. On a full machine most pauses wait for a core, so it would never grow back. The young generation is now at least half the heap.
In an overloaded fleet of eight on 3 cores, that took collecting from 0.05 to 0.07 cores down to 0.01. The log is from the small fleet, so for the forty this cause is inferred.

The same profile showed 2.3% of a server's time in zeroing buffers. `bench` gives each of 40 servers a heap of 400 MB, and Netty pools no large buffer in a heap of 512 MB or less. That mode is now off.

The rest of that profile is flat: 28% in socket calls, 7% reading the store and 6% writing it.

## The cut again, after those changes

Three runs each with random values (`e0f1e902`) and JSON values (`e33f5d3d`), alternately. The two commits ship the same code.

| | random | JSON |
| --- | --- | --- |
| Windows over the goal, of 8 | 5, 8, 8 | 8, 8, 6 |
| Slow pages | 14, 83, 56% | 95, 85, 31% |
| Failed pages | 2.4, 7.4, 3.9% | 11, 9.8, 3.8% |
| Pages past their deadline | 95, 25, 0 | 8 or more, 1, 2 |
| Servers' cores | 22.6, 23.1, 23.0 | 24.1, 23.7, 24.1 |
| The load's and backends' cores | 4.8, 4.9, 4.9 | 5.3, 5.2, 5.1 |
| Seconds that cores waited for the host | 70, 703, 487 | 153, 99, 25 |

The totals of the first two random runs and the first JSON run were cut off, and were worked out from their windows. That JSON run's other violations are unknown, and its failed pages are those of undisturbed servers. The other five had no wrong or stale value.

## A wrong guess: that a million lookups a second fill the machine

The same code ran the sale with three times the backends' workers, no lost server, and 40 s at the full rate before timing began. It had **a p50 of 22 to 25 ms, a p99 of 37 to 44, and five idle cores**.
So the cut was a harder test than the scenario. It meets the sale with a minute's entries, on backends that are sized for warm caches, while the compilers are still at work. I did not separate those causes.

## Where a server's time goes

Twelve servers in three zones, at the sale's 500 pages a second each, with 0.3 of the keys, on 10 cores. Cells of four have no hub. A page took 980 µs of its server's loop, and 1,020 µs with forty servers.

| | % of a server |
| --- | --- |
| Serving peers' asks and taking their replies, in the cell | 23 |
| The same between cells | 8 |
| Socket calls, but for the page's reply | 18 |
| The rest of the event loop, and sleeping | 10 |
| Reading the page and looking its keys up | 15 |
| Filling and writing its reply | 8 |
| Storing fetched values | 7 |
| Compiling | 5 |
| Feeds, at 24,000 changes a second, and timers | 4 |

Collecting took under 0.3%. No method has over 4%, because the time is waits for memory. A cache line took 240 ns to pass between two of that machine's cores, so a loop that wakes finds nothing near it.

**The roofline.** Differences between the rows of the next table put a TCP segment at 16 µs. A page must have its request, its reply, and a request and an answer for each of 3 fetches: about 9 segments, or 145 µs.
Its own keys, its fetched values and the feeds take 300 µs more. So with free hops a page would take about 450 µs, and the sale 9 cores. A page has 14 local misses, and their hops and wakings cost the other 11 cores. These are estimates.

## Hubs, links and ticks at the sale's rate

`scripts/trial`, at `7a0c4831`, switched one fleet of forty between designs every 6 s. The backends had three times their workers. Each cell gives two turns.

| | ticks, ms | loops' cores | busiest loop | segments a page | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Hub, as it was | 1 | 20.4, 20.3 | 0.69 | 26 | 25, 22 | 44, 37 |
| Hub, one link for each pair | 1 | 20.1, 20.3 | 0.66 | 24 | 24, 22 | 50, 38 |
| The same | 4 | 17.3, 17.4 | 0.68 | 18 | 36, 36 | 52, 51 |
| And fetched values through the hub | 4 | 16.5, 16.3 | 0.75 | 15 | 38, 38 | 55, 53 |
| Mesh | 4 | 18.6, 18.8 | 0.49 | 23 | 35, 35 | 52, 51 |
| Mesh, one link for each pair | 4 | 16.7, 17.2 | 0.44 | 18 | 33, 33 | 49, 49 |
| The same | 6 | 14.8, 14.4 | 0.38 | 15 | 44, 43 | 64, 60 |

- **One link for each pair** saves a mesh 9%. A server used to ask on the link that it dialled and answer on the other, so each turn wrote to a peer twice.
- **A cell of under 24 servers now has no hub if the fleet has other cells.** The mesh costs what the hub did. The hub added four legs to a miss that crosses zones, and its loop needed more than a fair share of a full machine.
  [On separate machines](own-cores.md) its network queued too. Nothing between 14 and 40 servers was measured, so 24 is a guess.
- **Relaying from hub to hub was not built.** A server writes to two gateways and two visitors, at most four segments a turn. By arithmetic, relaying would save under a tenth of the time, add two legs each way, and load the busiest loops.
- **Ticks that follow the wait for a core lost** (`7a0c4831`). A full machine's loops gather their work anyway: twelve servers on 8 cores had a p99 of 60, 62 and 74 ms with ticks of 1 ms, and 54, 60 and 79 with 4 ms.
  And a loop cannot tell a full machine from a host that takes its time. In the first whole run below, p50 reached 58 ms at a quarter of the sale's rate.
- **Ticks follow the rate of requests instead**, up to 3 ms. By the table, that should leave about two more cores for a restart, and cost about 8 ms in the sale. It was not timed by itself.

A second trial, with the forty on 22 cores, was to time the mesh at 1 ms and skipped hops. It overran its time limit while the host was busy, and gave no figures.

## The whole scenario

`lab/bench-watch.py` with `--zones 3` and seed 1: all 450 s, with random values. Each column is one run.

| | mesh, and ticks by the wait for a core | `ef4e9a2e`: mesh, and ticks of 1 ms | `c9a90d6c`: ticks by rate, and [skipped hops](reach.md#a-shortage-on-real-processes) |
| --- | --- | --- | --- |
| Windows over the goal, of 60 | 6 | 28 | **1** |
| Slow pages | 3.7% | 43.5% | **0.049%** |
| Failed pages | 0.27% | 10% | 0.0002% |
| Pages past their deadline | 28 | 3,535 | 0 |
| Other violations | 0 | 0 | 0 |
| Misses | 6.0% | 6.9% | 7.6% |
| p50, ms | 38 | 85 | 19 |
| Seconds that cores waited for the host | 1,183 | 5,154 | 1,461 |
| Cores that the host took in the sale's slowest windows | 0 to 7 | 9 to 14 | 0 |

`load_kept_up` was false in all three. **These runs do not rank the three designs**, since the host treated them so differently. The last two also have a [shorter warm-up](warm-up.md), and other work lies between them.

- In the first, five of the six windows came while the host took 7 or 8 cores, or just after. The sixth was at 320 s, while four restarted servers warmed up.
- In the second, the fleet had about 16 cores for the sale, and shed up to half of its pages.
- In the third, the sale's p99 was 40 to 68 ms, through the loss of four servers. It was 121 ms at 320 s. **The window at 335 s had 156 ms**, against the goal of 150, with two idle cores and 641 bypasses a second.
  The restarted servers begin to take pages and to fill at about that time. I did not trace it further.

## What is not known

That run **missed the target by one window**. Other seeds, JSON values and the baselines came later, and are below.

The sale leaves six idle cores, and a restart takes four of them. Two things could add slack. A filling server could pull its entries more slowly while hops are slow.
And a miss that its own cell seldom has could go straight to the gateway, which saves two legs and adds no fetch.

A fleet that loses a third of its cores serves almost no page within the goal. Bypasses then reach 10,000 to 23,000 a second, so the patience with peers is the first thing to look at.

## Seeds 2 and 3

One run each of `892dd91a`, on a machine whose host took no cores. Neither had a violation. The second differs in both its seed and its values.

| | windows over | slow pages | p50, p99 | misses | servers' cores | the load kept up |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 2, random values | 0 of 60 | 0.011% | 19, 64 ms | 6.97% | 16.8 | Yes |
| Seed 3, JSON | 4 of 60 | 2.1% | 24, 210 ms | 4.61% | 19.5 | No |

The four windows were the sale's first two, and those at 320 and 335 s, as the lost servers started and returned. The last two had one idle core. Compression saves a third of the misses, but on this machine it probably takes the cores that those moments need.

## The runs of 0.7.0

Four whole runs of `068dc72a`, one after another on one machine, with `lab/bench-watch.py black-friday.yaml --zones 3 --seed N`. No value was wrong or stale.
That commit's load tried every server before it gave a page up, and not four. That is looser: it can turn a failed page into a served one while servers are down.

| | windows over, of 60 | slow pages | failed pages | past the deadline | p50, p99 | misses | servers' cores | seconds that cores waited for the host | the load kept up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 1, random values | 0 | 0.012% | 0 | 0 | 20, 66 ms | 7.00% | 18.6 | 169 | No: 0.15% of pages left late |
| Seed 2, random values | 0 | 0.017% | 0 | 0 | 21, 68 ms | 6.94% | 17.6 | 5 | Yes |
| Seed 3, random values | 1 | 0.11% | 0 | 0 | 20, 68 ms | 6.93% | 17.3 | 3 | No: 0.20% |
| Seed 1, JSON | **25** | 27% | 6.4% | 139 | 56, 2,050 ms | 4.54% | 18.9 | 914 | No: 26% |

**Seed 3's window** was at 340 s, with a p99 of 206 ms. The same window was the slowest of seeds 1 and 2, at 119 and 130 ms. The four lost servers return at about that time.
Bypasses rose from 156 to 740 a second, compilers took 1.4 cores, and four cores were idle. The slowest backend took 27 ms, less than in the window before, so the trouble was probably in the servers. It was not traced further.

**The JSON run's windows:**

| windows | at, in seconds | what was seen |
| --- | --- | --- |
| 18 | 190, 210, 215, 270 to 285, 315 to 330, 360, 370, 375, 400 to 415 | The host took 3 to 12 cores. |
| 3 | 290, 335, 340 | Each came just after such a spell. |
| 1 | 265 | The sale began. The host took no core, four were idle, and p99 was 338 ms. |
| 1 | 300 | Four servers were killed. The host took no core, and p99 was 176 ms. |
| 2 | 435, 440 | The deploy was under way. Their details were cut off. |

So that run mostly measures the host, and was not repeated. But JSON values also missed the goal at the sale's start with no core taken, as they did with seed 3 above.

### Two baselines

One run each of the earlier `d49c0a1a`, with seed 1, random values and `--policy`. Neither had a violation. Other changes lie between that commit and the runs above, and the causes of these windows were not traced.

| policy | windows over, of 60 | slow pages | failed pages | p50 | misses | seconds that cores waited for the host | the load kept up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `shared-lru` | 6, the last six | 0.58% | 0.41% | 20 ms | 6.13% | 669, though it took no core in those six | Yes |
| `robinhood` | 17 | 2.9% | 1.4% | 23 ms | 7.5% | 4 | No |
