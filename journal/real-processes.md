# Running scenarios on real processes

The bench has to hold 600,000 lookups a second with 40 server JVMs on one machine, check every
reply, and not become the thing that it measures.

## What was chosen, and why

- **Values are a heading and a slice of one fixed text.** Making one is a copy and checking it is a
  comparison. With everything checked, the driver takes 1.9 cores at 600,000 lookups a second.
- **A backend answers each key by itself**, when the queue model says so. Answering a batch together
  would be cheaper, but would add a wait that the scenario does not describe. It is the main cost:
  7.6 cores of backends at 150,000 fetches a second, mostly in the kernel.
- **A fetch reads its row on arrival**, not when it is served. Both are lawful; the early read gives
  a change the longest time to overtake it.
- **Duplicate fetches are judged on the sender's clock.** By the backend's clock, a delayed link or a
  paused backend makes a lawful retry look like a duplicate.
- **`17` and `0017` are one row but two cache keys.** `redis-benchmark` pads its ranks, so a write
  published only as `17` would leave `0017` stale for ever. A backend publishes a change under every
  width that it has been asked for.
- **Children watch a pipe.** That covers `kill -9` of the parent, but not a child that is stopped at
  the time, which cannot read. So each pause is held by a small shell that thaws it when *its* pipe ends.

## Cold JVMs

The first run of `larkspur-quick` broke deadlines in its first seconds, and at no other time. It
starts 40 empty servers at 250,000 lookups a second. All figures are from a 32-vCPU virtual machine
that lost 0 to 30% of its time to its host; each row is one run unless it gives a range.

| | first 5 s, p99 | pages past their deadline |
| --- | --- | --- |
| pool off | 672 ms | 33 |
| pool off, servers rehearse before they listen | 679 ms | 0 (two runs) |
| pool on | 2,638 ms | 7,791 |
| pool on, optimising compiler too | 4,047 ms | 13,057 |
| pool on, rehearsed | 2,867 ms | 1,262 to 4,595 |
| the same, heaps touched in advance | | 2,478 and 7,619 |
| the same, Netty's older allocator and no leak detection | | 4,741 |

**The optimising compiler** costs 25 s of a full machine, since 40 processes compile the same methods,
and then saves a tenth of the servers' time (18.6 cores against 20.8 at the peak, with a p99 of 22 to
89 ms against 71 to 123). So it is off when processes outnumber cores.

**Rehearsal** (`server/Rehearsal`) went into the server and not the bench, because every restart under
load has the same problem. I expected it to cure both cases. It cured only the unpooled one.

**Pooled, the machine is simply full** for 2 to 3 s: the run queue is about 100 long. Every peer then
looks silent, so both home and asker fetch, and fetches per lookup pass 100% where unpooled servers
make 50%. A profile of the servers is flat. Ten servers on 8 cores start cleanly. Two ideas failed,
each tried twice with ten servers on 8 busy cores:

| | pages past their deadline |
| --- | --- |
| as it is | 202, 276 |
| wait up to 250 ms for a peer, not 60 | 1,148, 532 |
| phase the hop to peers in over 6 s | 140, 362 |
| pool off | 51, 0 |

**Shedding work did not help either, which was the clue.** I took the event loop's lag out of each
page's deadline (`LoopLag`), so that a server far behind fails its misses at once. However hard it
shed, up to 65% of pages, about 1,850 were still late. So they were waiting where the server could not
see them: in the kernel's queue of connections. Netty's epoll listener accepts one connection for each
turn of the loop. Slow pages make clients open more connections, just when turns take 50 ms. `Port`
now accepts 256 a turn. With 14 servers on 8 quiet cores:

| | pages past their deadline | failed pages |
| --- | --- | --- |
| before | 1,534, 1,662, 1,413 | 4 to 9% |
| accepting in bulk alone | 183, 182 | 0 to 2% |
| and three turns' lag taken off, after two long turns in a row | 519, 370, 179 | 9 to 18% |
| seven turns' lag | 251, 81 | 17 to 20% |
| five turns' lag, three of them after one long turn | 19, 74 | 15 to 26% |

Accepting in bulk is nearly all of the gain. Waiting for a second long turn bought nothing and failed
more pages. What ships is a milder form of the last row, capped so that a short pause sheds nothing; it
was not run in this table. On the 32-vCPU machine it left 4 late pages, against 1 to 28 for the third
row, so its worth is not proven, and the fault is small but not gone. The scenario and the deadline's
slack were left as they are. [What replaced it](overload.md).

## Several machines

`up --as` on each machine and one `bench` work out the same addresses from the same flags, so there is
no agent and no remote shell. The price is that `bench` cannot kill or pause a process there.

The first try put all 20 backends on one 8-core machine, and collapsed at 250,000 lookups a second.
That network was a tunnel with one thread for each machine, which was at 100% while half the cores
were idle. Packets, not bytes or cores, decide how widely the backends must be spread.

Spread over nine machines, the backends coped, but the network still added about 30 ms to a page. Pushed
to collapse, the load ran out of file descriptors and never finished: Netty reports that failure on a
thread of its own, where my retry raced with the event loop. That is the likely cause, read from the
code; I could not reproduce the hang. Such pages now count as the load's own failure.

## Losing servers, twice

The first run of `lost-servers` shared its machine with other work, and was overloaded before the first fault. Every window was over
the goal and 35,770 pages were past their deadline, though none of 123 million reads was wrong or stale. The second, on the same
machine when idle, had no violation and no window over the goal for healthy servers. The gap between the two is the open problem:
a pooled cell that runs short of processor time does not degrade gently.

## A machine that is nearly full

Two of the ten pooled runs of forty servers at `883c062`, `f7b6130` and `c699a20` missed the goal, and in both the load fell behind too.

- `larkspur-quick`, seed 1, was over the goal from 335 to 355 s and from 375 to 390 s. The machine waited 413 vCPU-seconds for its host in that
  run, against 85 and 132 in the other two. An unpooled run that waited 539 was unharmed. We had only these totals, so the cause is a guess. That
  commit's simulated backends could also stop for a full collection, which `176d8dd` ended.
- From then on `vmstat 5` ran beside the bench. In `lost-servers`, seed 1, five spans between 75 and 120 s each lost 21 to 30% to the host, and
  the windows there were over the goal. No promise was broken, where the overloaded run above had 35,770 late pages.

`larkspur-quick`, seeds 1, 2 and 3, alternately, at `883c062`. The two late pages took 604 and 683 ms.

| | `shared-lru`, pool off | `tail-blame`, pool on |
| --- | --- | --- |
| windows over goal | 0, 0, 0 | **9.7%**, 0, 0 |
| slow pages, % | 0.067, 0.068, 0.065 | **4.8**, 0.0008, 0.0005 |
| p99, ms | 85, 85, 85 | **437**, 19, 20 |
| p50, ms | 12.3, 12.7, 12.3 | 8.1, 6.4, 6.6 |
| miss ratio, % | 21.2, 21.1, 21.2 | 7.8, 3.5, 3.5 |
| servers' cores | 9.5, 9.8, 9.5 | 15.2, 15.3, 15.6 |
| backends' cores | 5.4, 5.4, 5.4 | 1.9, 1.4, 1.4 |
| peer bytes a lookup | 0 | 539, 558, 553 |
| violations | none | **2 `past_deadline`**, none, none |

`lost-servers` at `f7b6130`, with no violation:

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| healthy servers' pages: windows over goal, of 34 | **12** | 0 | 0 |
| slow pages | 3.8% | 0.0004% | 0.008% |
| p99 | 267 ms | 46 ms | 58 ms |
| all pages: windows over goal | 15 | 3 | 3 |
| slow pages | 4.6% | 0.67% | 0.68% |
| most processor time lost to the host in 5 s | 30% | 12% | 7% |
| the load kept up | no | yes | yes |

The eight pooled `tail-blame` runs at `640d217` and `e1e7acc` all met their targets; seven are in [the results](runs-on-one-machine.md). One of
`larkspur-quick` waited 417 vCPU-seconds for its host and was unharmed, so the total alone does not explain the miss above. We did not keep when that
wait fell. No run of `lost-servers` lost over 3%.

At `e1e7acc`, seed 1 of `lost-servers` had no window over the goal for healthy pages, with 0.003% of them slow and a p99 of 38 ms.

Earlier single runs of `larkspur-quick` with `tail-blame`:

| commit | pool | slow pages | p99 | miss ratio | servers' cores | pages past their deadline |
| --- | --- | --- | --- | --- | --- | --- |
| `e818810` | on | 0.059% | 75 ms | 4.4% | 16.0 | 4 |
| `95adef1` | off | 0.068% | 84 ms | 21.4% | 13.3, cause not looked for | 0 |
| `f7b6130` | off | 0.038% | 75 ms | 22.3% | 10.4 | 0 |

At `f7b6130`, `static` had 4.4% of its pages slow unpooled, and 0.001% pooled.

## Against the first version

Pooled `larkspur-quick` with `--duration 230s`, which ends with the peak. Seeds 1, 2 and 3, alternately. The load kept up in all six runs.

| | [first version](first-version.md), `8b7c7d6` | `c699a20` |
| --- | --- | --- |
| windows over goal | 0, 0, 0 | 0, 0, 0 |
| slow pages, % | 0.0017, 0.0016, 0.0014 | 0.0007, 0.0011, 0.0007 |
| p99, ms | 31.0, 23.1, 21.9 | 23.0, 19.9, 21.3 |
| p50, ms | 7.5, 7.0, 7.0 | 7.2, 6.9, 7.0 |
| miss ratio, % | 4.06, 4.04, 4.05 | 3.97, 3.95, 3.96 |
| servers' cores | 16.2, 16.1, 15.9 | 16.2, 16.4, 16.3 |
| peer bytes a lookup | 477, 478, 478 | 509, 512, 510 |
| p99 of the cold start's first 5 s, ms | 1,245, 733, 647 | 369, 444, 463 |
| violations, all `past_deadline` | 2,555, 397, 178 | none |

The gain is in the cold start, and in half the slow pages. Otherwise latency is about the same, for 2% more processor time and 7% more peer bytes.

## The sidecar

Since 0.3.0 the sidecar asks Linux when a request arrived. To see what that costs, `./tailblame versus --data 1GB --duration 2s` ran with
no rivals, alternately, three times each. Thousands of pages a second:

| values | 0.2.0, `947764d` | `f0f819f` |
| --- | --- | --- |
| 200B | 99, 82, 81 | 111, 86, 113 |
| 2KB | 53, 40, 39 | 39, 34, 51 |
| 20KB | 10.3, 9.5, 11.5 | 8.6, 8.2, 11.4 |

A cost for each request would show most at 200B, where the later commit is ahead. At 20KB it was behind in all three pairs, by 1 to 16%. One commit's runs
differ by up to half, so this shows no change, and cannot rule out a small one.

An earlier sitting with the rivals, at `c699a20`, gave the largest ratios that we saw, because Redis and Valkey were slow in it:

| values | tailblame | Redis 8.8 | Valkey 9.1 | memcached 1.6.18 | over the better of Redis and Valkey |
| --- | --- | --- | --- | --- | --- |
| 200B | 81,400 | 20,000 | 19,100 | 50,600 | 4.1x |
| 2KB | 53,100 | 18,200 | 16,300 | 44,700 | 2.9x |
| 20KB | 10,100 | 2,670 | 2,720 | 9,960 | 3.7x |
