# Running at the real size

Three questions needed real machines: whether forty small ones hold the goal through faults, whether Larkspur's true values do, and how far the fleet grows.
No finished run served a stale or wrong value, in over 5 billion checked reads. Every violation was a late page.

The machines were AMD EPYC virtual machines on shared hosts, with 4 GB a core and Java 17. Their speed differs by up to twice. Often one or two of a set had
a third or more of their cores withheld by the host. Runs used [`up --as` and `bench`](../docs/internals/bench.md#on-several-machines); power was cut and links were split from outside.

## The network alone

It is a tunnel, with one thread on each machine. An open-loop echo between two idle machines, over 400 connections, 3 s a row; each cell is p50 and p99 in ms.

| offered | 2 cores | another pair of 2 cores | 4 cores | 8 cores |
| --- | --- | --- | --- | --- |
| 5,000 a second of 128 B | 1.9, 6.7 | 4.8, 16 | 1.5, 4.5 | 1.1, 7.3 |
| 40,000 of 128 B | 4.0, 28 | 13, 45 | 2.1, 5.9 | 1.4, 10 |
| 80,000 of 128 B | 33, 935 | 128, 573 | 4.1, 23 | 1.9, 25 |
| 31 MB/s of 32 KB | 2.7, 140 | 2.4, 6.7 | 1.7, 3.5 | 1.7, 3.2 |
| most MB/s carried | 66 | 169 | 186 | 319 |

That is one pair. With a fleet's many peers the tunnel's thread fills much sooner: it was 96% busy at 48,000 packets a second each way.

## Forty 2-core machines

`larkspur-quick.yaml --duration 270s --shrink 4`, laid out as in [the earlier run](runs-on-many-machines.md#forty-machines), at 600,000 lookups a second.

### What the rehearsals changed

The first run of the new miss path (`9e3d2ba`) was **worse than 0.4.0**: 13 windows over the goal against 7, and 3.1% slow pages against 0.75%. Two hubs each carried 35 to 47 MB/s,
so the hub got the blame, and was turned off on slow networks. That guess was wrong. On one set of machines, one run each of `peak.yaml` with the same faults (`4274c52`):

| | windows over, of 15 | slow pages | calm p50, p99 | server's cores | packets a second, each way |
| --- | --- | --- | --- | --- | --- |
| hub | 7 | 1.7% | 38, 110 ms | 0.36 | 5,500 |
| mesh | 11 | 3.4% | 31, 105 ms | 0.38 | 8,000 |
| mesh, with only the quick compiler | 12 | 6.4% | 48, 155 ms | | |

A hub costs 7 ms at p50 here, but packets are what these machines run out of, so it wins when they are short. The rule was taken out again. A fourth run, of 0.4.0,
[was void](bench-load.md#comparing-with-another-release), so there is no figure for 0.4.0 on the same machines.

### Three runs

At `fd75032`, at the same time on three sets of machines, with the same seed. Four machines lost power at 371 s and were started at 381 s; 20 were cut off from 20 from 401 to 416 s.
That is 15 s later than in 0.4.0's run, by a mistake in timing, so the split's last 6 s had 85 to 100% of the peak rate.

| | run 1 | run 2 | run 3 | 0.4.0, on other machines |
| --- | --- | --- | --- | --- |
| windows over the goal, of 54; the same for healthy servers' pages | 4 | 7 | 5 | 7 |
| slow pages | 0.94% | 0.85% | 0.59% | 0.75% |
| failed pages | 0.048% | 0.061% | 0.040% | 0.11% |
| p50, p99 | 28, 147 ms | 28, 142 ms | 27, 129 ms | 12, 130 ms |
| p99 of the window of the loss | 502 ms | 502 ms | 379 ms | 664 ms |
| of the return | 354 ms | 224 ms | 274 ms | 502 ms |
| of the split | 291 ms | 299 ms | 171 ms | 354 ms |
| of the heal | 180 ms | 210 ms | 217 ms | 162 ms |
| late pages | 342 | 346 | 504 | 67 |
| a server's cores at the peak | 0.30 | 0.29 | 0.30 | 0.31 |

**The target of no window is missed, and this is little better than 0.4.0.** Each of the four events costs one or two windows. The backends hardly notice them: the miss ratio goes from 3.5%
to 4.4% at the loss, and to 7% in the split. What is left is time on small machines:

- At the peak p99 is already 80 to 110 ms, with 0.7 cores idle. The tunnel takes as much as the server, and the saving in processor time seen on one machine does not show here.
- At a loss or a split, 1 to 6% of that window's pages are slow. They probably wait on a silent home or hub; this was not traced.
- A restarted server compiles at half a core for over half a minute, and its machine has little left.
- Every late page that `bench` listed was in the run's first seconds, when forty cold JVMs get 250,000 lookups a second at once.

## Larkspur's true values

`scenarios/larkspur-machines.yaml`, once, at `40a3462`: forty machines of 8 cores and 32 GB with 26 GB caches, and fourteen more for backends. It departs from `larkspur.yaml` in four ways.

- The warm-up is 10 minutes, half of it at the peak rate. That is about a quarter of the hour's lookups, so misses are 5.5% where `larkspur.yaml` has 2.8%.
- `ads` and `profile` are sharded. `ads` alone sends more than one link carries.
- The machine that loses power is a home but gets no pages. The other 39 take them all.
- The peak lasts the whole 5 scored minutes. Power was cut at 698 s, and from 720 s servers were deployed four at a time; 24 were done by the end.

| | real machines | `simulate`, without the power loss |
| --- | --- | --- |
| lookups a second | 591,000 | 592,000 |
| windows over the goal, of 60 | **1**, for healthy servers' pages too | 0 |
| slow pages | 0.11% | 0 |
| p50, p99 | 22, 74 ms | 5, 16 ms |
| miss ratio | 5.48% | 5.49% |
| peer bytes a lookup | 6,260 | 7,170 |
| checked reads, and late pages | 425 million, **2** of 0.62 s at most | 425 million, 0 |
| MB/s in and out of a server's machine: mean; busiest | 119, 98; 151, 124 | |
| a server's cores | 0.88 | |

The power loss did not show in any window. The one window over (262 ms) and both late pages came as a group of restarted servers took their first pages. One whose log was read was ready, with its 26 GB reattached,
about 6 s after it was started, and then got its whole load with nothing compiled. So the target of 0.3% and no violation is missed, by that one cause. A group took 26 s, of which stopping took 16.

## Growth

`scenarios/growth.yaml --servers N`: 100 backends and 20,000 writes a second, with five servers and their load on each 8-core machine. It holds 7,500 lookups a second for each server from 140 to 330 s,
and 15,000 from 360 to 420 s. In the two larger fleets a twentieth of the machines lose power at 300 to 316 s, for good.

| servers | 40 | 200 | 1,000 |
| --- | --- | --- | --- |
| commit | `599c54b` | `fd75032` | `a972932` |
| machines for backends, and relays on them | 3, 2 | 10, 4 | 50, 16 |
| lookups a second driven, at the top | 600,000 | 3 million | 15 million |
| windows over at half rate, of 30 | 0 | 3 | **30** |
| windows over at full rate, of 12 | 1 | 1 | **12**, with 96% of pages slow |
| p99 of a typical window: half, full | 60, 76 ms | 90, 90 ms | 500, 510 ms |
| miss ratio: half, full | 10%, 5.7% | 8.5%, 4.5% | 14%, 10% |
| a server's cores at full rate | 0.48 | 0.42 | 0.63 |
| µs a lookup offered | 32 | 26 | 40 |
| packets a second into a machine: half, full | 23,000, 29,000 | 17,000, 22,000 | 34,000, 48,000 |
| its tunnel's thread, busy: half, full | 67%, 72% | 61%, 68% | **84%, 96%** |
| a policy reaches 99%, sampled every 10 s | 0.08 to 0.48 s | 0.08 to 0.46 s | 0.22 to 0.62 s |
| a controller's cores | 0.10 | 0.14 | 0.62 |
| the checker's cores, and MB/s in, at full rate | 0.5, 3 | 0.6, 9 | 3.2, 72 |
| checked reads, and late pages | 124 million, 0 | 622 million, 231 | 3.05 billion, 37,669 |

**1,000 servers miss the goal.** Fifteen million lookups a second were sent on time and checked, but most pages were slow, and about two thirds failed. The last window within the goal was at
about 1 million a second, on the way up and with cold caches; no rate was held for two minutes. The most that came near holding is 3 million on 200 servers, for a minute, with one window at 152 ms.

The measured cause is the tunnels. Three things fill them:

- Each cell fetches for itself. Sixteen cells make about a million fetches a second, each a few packets on one of 100,000 links.
- It seems to feed on itself. At the same load for each server, the large fleet has twice the packets and far more misses than the one of 200. That is what bypassing slow homes and leaving slow hubs would do, but neither was counted.
- Packets fall little with load: halving the lookups saves a quarter of them.

A first run of 200 had 39 of 48 windows over. That was the layout: ten backend processes on eight machines gave two of them double the packets. The three windows in the second came when the host withheld 3.5 of one machine's 8 cores, and every late page listed was from that machine.

### What stays flat

| cost | at this size | binds? |
| --- | --- | --- |
| Controllers and policies | 0.62 cores, 35 MB/s of reports, under 0.7 s | No. |
| Every server reads every change | About 15% of a server's samples in Java code, at 40 servers | Not yet. Ten times the writes was not run, and by this figure would double a server's work. |
| Relays | At most 0.36 cores each | No. |
| Each cell fetches for itself | Fetches grow with cells, not with distinct keys | **Yes**, through the network. Not mended. |
| Cells assigned by hand | `bench` deals them out evenly. The loss took 2 to 5 of each cell's 63 | No. Losing a whole cell's rack was not tried. |

## A second round

These came after [the compiler's work was cut](cold-start.md#the-minute-after-that-the-compiler-after-all). They are at `9482d70`, or a few commits before it. None served a stale or wrong value.

### Restarts on separate machines

`rolling.yaml` and `zone-loss.yaml`, with a 2-core machine for each server and its pages, and two for backends: `--servers-on s1,...,s20 --load-on s1,...,s20 --backends-on b1,b2`.

| seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| `rolling`: windows over of 48 / slow pages | 2 / 0.21% | 0 / 0.12% | 2 / 0.25% |
| `zone-loss`: of 36 | 4 / 0.74% | 2 / 0.17% | 1 / 0.08% |

No page was late. The target of 2% is still missed, at 2.8% and 6.5% over the seeds. In `zone-loss` the loss cost a window twice. All three had one at 345 s, 18 s after the six
were started, with about 3% of pages slow and no rise in misses. That was not traced.

### Forty 2-core machines again

The same command as above, but the senders' JVMs had only the quick compiler. A mistake in timing put the faults 8 s early: the loss at 348 s, as the rate reached its peak, and the split from 378 to 395 s.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| windows over, of 54; for healthy servers' pages | 7; 6 | 4; 4 | 5; 5 |
| slow pages | 0.98% | 0.34% | 0.45% |
| p50, p99 | 34, 149 ms | 30, 114 ms | 30, 116 ms |
| worst p99 of the loss, the return, the split, the heal | 223, 155, 365, 199 | 338, 123, 220, 193 | 301, 160, 283, 183 |
| late pages; those listed were in the first second | 15 | 3 | 1 |

**Still missed.** Late pages fell from about 400 and the return is now near the goal, but as many windows are over. In the split each half fetches for itself, misses rise from about 5% to 9 to 12%, and p50 passes 50 ms.

### True values again: void

`larkspur-machines.yaml` now gives the lost machine pages, and deploys all the rest. Its one run is void: a mistake cut the power two minutes early, so the scenario had not yet excused that machine's sender.
What it showed was all in the warm-up. The loss, of a machine with pages, cost one window at 174 ms. A machine took in 123 MB/s and sent 100, and a server took 0.79 cores.
Filling at the peak rate, 38 windows were over the goal, the last but one at 455 s. `simulate` gives the whole scenario no window over, and a p99 of 17 ms.

### Growth, in cells of 40

The first thousand had 16 cells of 63, each spread over 25 machines. A hub writes to every member each tick, so its machine's packets grow with the cell. `--cell-size 40` gives each cell eight machines of its own,
which makes the large fleet 25 copies of the small one. `growth.yaml` now holds half rate from 120 to 240 s and full rate from 300 to 480 s.

```sh
FLEET="scenarios/growth.yaml --servers 1000 --cell-size 40 --relays 16 --port 7000 --servers-on s1,...,s200
       --load-on s11,...,s200 --backends-on b1,...,b50 --controllers-on c1,c2"
```

One run each. The thousand's machines had 7 cores, and their backends' 5; the others had 8. A twentieth of the machines lost power at 409 s for 200, and at 420 s for 1,000.

| servers | 40 | 200 | 1,000 |
| --- | --- | --- | --- |
| machines for backends, and relays on them | 2, 2 | 10, 4 | 50, 16 |
| lookups a second driven, at the top | 600,000 | 3 million | 15 million |
| windows over at half rate, of 24 | 0 | 0 | 20 |
| at full rate until 420 s, of 24 | 0 | 2 | **17**, with 1.8% of pages slow |
| in the last minute, of 12 | 0 | 0 | 1, as the power went |
| whole run: p50, p99; slow pages | 18, 44 ms; 0.001% | 21, 66 ms; 0.11% | 36, 225 ms; 2.4% |
| µs a lookup at full rate | 25 | 27 | 27 |
| tunnels busy at full rate: mean; most | 71%; 79% | 76%; 88% | 70%; 91% |
| the backends' tunnels, and retransmits a second | 76%, 0.1 | 77%, 2 | 79%, 30 |
| a policy reaches 99%, at worst | 0.11 s | 0.21 s | 0.52 s |
| a controller's cores | 0.14 | 0.40 | 0.61 |
| checked reads, and late pages | 185 million, 0 | 927 million, 0 | 4.6 billion, 1,981 |

**A thousand still miss the goal, but no longer collapse.** They carried 15 million lookups a second for three minutes, and held the goal for the last 55 s, on 950 servers. No rate held for two minutes.
The tail followed the misses and not the rate: half rate with 12% misses was worse than full rate with 5%. Every cell fills for itself, so the backends' machines got 31,000 packets a second throughout.
That is what they got in the smaller fleets, but here they retransmitted 30 to 54 times a second, some 390, and a retransmit can cost 200 ms. A longer warm-up might hold; it was not tried.
The network alone was not measured again.

### Ten times the writes

Forty servers on eight machines, with three for backends, at 300,000 lookups a second. One run each.

| writes a second | refetches allowed for each hit | fetches, of lookups | a server's cores | tunnels busy: servers', backends' | p99 |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 0.5 | 11% | 0.32 | 64%, 62% | 40 to 60 ms |
| 20,000 | 0.03 | 10% | 0.34 | 64%, 60% | 50 ms |
| 200,000 | 0.5 | 51% | 0.83 | 85%, 95% | 500 ms |
| 200,000 | 0.03 | 27% | 0.81 | 81%, 78% | 360 to 500 ms |

**That binds, and is not mended.** Reading every change is the smaller part: the thread that does it took 0.15 cores, and a relay under 0.2. Each key now changes every 50 s, so a quarter of lookups are true misses,
and each fetch is three packets on a link that is too quiet to share them. Refetching doubles the fetches. A smaller ration undid that but not the missed goal, so it was not kept.

## A hundred servers on one machine

`bench scenarios/peak.yaml --servers 100`: 1.5 million lookups a second on 32 virtual EPYC cores, at about `4544c9b`. These are all three runs. None served a wrong or stale value that was reported.

| | cores: servers, load, backends | what happened |
| --- | --- | --- |
| 30 s scored | | It held 1.1 million a second at 75 s, fell behind, and was back within the goal at full rate from 140 s. Then the load ran out of open files, and there was no verdict. It now budgets them. |
| With 12 threads for the load, not 8 | 26.3, 2.8, 1.7 | The load fell 8 s behind and never caught up. Every window was over, and 4,653 pages were late. The threads were taken back. |
| `--cpus 0-26 --warmup 200s` | 24.8, 3.3, 2.0 | 10 windows of 12 were over, with a p99 of 366 ms and 7,872 late pages in the whole run. The two others had 81 and 90 ms. |

**Missed: the machine is full.** At 17 µs a lookup the run needs 30 of 32 cores, and the target assumed a third of 0.4.0's time. For the first two minutes the compilers of a hundred JVMs want more than is left.

So near the limit it has two states. In the bad one misses go from 3.5% to 11%, probably because peers that wait for a core look silent and are bypassed, which costs yet more. Embedded servers and the thousand may collapse in the same way; bypasses were not counted.
