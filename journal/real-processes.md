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

Earlier single runs of `larkspur-quick` with `tail-blame`:

| commit | pool | slow pages | p99 | miss ratio | servers' cores | pages past their deadline |
| --- | --- | --- | --- | --- | --- | --- |
| `e818810` | on | 0.059% | 75 ms | 4.4% | 16.0 | 4 |
| `95adef1` | off | 0.068% | 84 ms | 21.4% | 13.3, cause not looked for | 0 |
