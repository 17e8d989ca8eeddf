# Do the disk and the faster restarts hold on many machines?

[The last runs on many machines](large-failures-at-scale.md) had no disk. Since then came the disk tier, paced redials, a pass of the fill for each newcomer, and a short warm-up after a crash.
One machine with 32 cores cannot carry any of these workloads. Each question was written down before its runs.

1. Does `worst-friday.yaml` hold on forty machines, with its disks? Where does its time go?
2. With caches of 26 GB and a disk, how long does a lost zone take to return, and do pages keep the goal? Is any read wrong after machines really lose power?
3. Does pacing the redials cure the window that 216 servers lost with each zone?
4. What does the allocator gain in `worst-friday.yaml`, against `shared-lru`?
5. Does `power-cuts.yaml` hold on real processes, when the machines really lose their unsynced writes?
6. On machines of 4 cores, `worst-friday.yaml` lost 9 to 11 windows, mostly for want of processor time. Does the release hold it on forty machines of 8 cores?

| question | answer |
| --- | --- |
| 1 | **No.** The release lost 11, 10 and 9 windows of 60, with 1.9, 1.5 and 1.4% slow pages. The backends now cope. What fails is processor time: new JVMs, and machines whose hosts withhold cores. [The time has its own entry](where-the-time-goes.md). |
| 2 | A zone takes pages 20 to 34 s after its processes start, and is full after 4 to 5 minutes. **Pages did not always keep the goal:** 11 and 31 windows of 80 were over. No read was wrong after real power cuts. |
| 3 | **Not quite.** That window has 3 to 5% slow pages, where it had 13 to 20%. |
| 4 | Nothing that these machines could show: `shared-lru` scored as our best run did. |
| 5 | A lost zone costs little or nothing. **The whole fleet's reboot costs 4 to 6 windows**, where the target allows one, since no JVM is ready for 12 s. |
| 6 | **No, but it comes closer.** It lost [7, 8 and 3 windows](#forty-machines-of-8-cores), with 0.44, 0.91 and 0.29% slow pages. Every run lost two windows as the zone returned. |

Every run is below. None of their 2.7 billion checked reads was wrong or stale. Two more starts failed before any page: one on a mistyped JVM option, and one on [a bug](bugs/disk-in-state-directory.md).

## The machines

They were EPYC virtual machines on shared hosts, joined by tunnels, in [the earlier layouts](large-failures-at-scale.md). Runs for different questions overlapped in time, on separate machines, which may have shared hosts.
We read `/proc` and each server's `/status` every second, and its metrics every 5 s. The 216 servers were read every 5 s, with no metrics.

**Hosts withheld cores in every run, and from different machines each time.** A probe that spins showed nothing. One that works and sleeps by turns, as a server does, did find the bad machines.
With it we chose the best 48 of 64 before the third run, and changed three or four before each of the last three. Others then turned bad within minutes. So runs cannot be compared closely, and only builds that ran side by side can.

## Forty machines

Each server and its pages had 4 cores. The relays' death and the cut were caused from outside, within about a second of their times. The columns are in the order run.

| build | `3d3c9a76` | the same | the same | with reserves | that, as `shared-lru` | **the release** | **the release** | **the release** |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed | 1 | 2 | 3 | 1 | 1 | 1 | 2 | 3 |
| **Windows over the goal, of 60** | 9 | 14 | 6 | 6 | 6 | **11** | **10** | **9** |
| **Slow pages, %** | 1.49 | 2.49 | 1.01 | 0.69 | 0.69 | **1.93** | **1.50** | **1.35** |
| Failed pages, % | 0.55 | 0.86 | 0.42 | 0.20 | 0.19 | 0.61 | 0.28 | 0.31 |
| p50, p99 in ms | 28, 190 | 32, 310 | 27, 151 | 24, 126 | 25, 127 | 31, 216 | 30, 174 | 30, 172 |
| Fetches for 100 lookups | 4.26 | 4.39 | 4.30 | 4.25 | 3.91 | 4.16 | 4.08 | 4.15 |
| Windows over before the zone's loss | 0 | 4 | 0 | 0 | 0 | 2 | 2 | 0 |
| From its loss until the crash | 7 | 8 | 4 | 4 | 4 | 7 | 6 | 7 |
| At the crash | 2 | 2 | 2 | 2 | 2 | 2 | 2 | 2 |
| Slow pages in the crash's two windows, % | 26, 12 | 22, 15 | 13, 8.4 | 2.8, 6.9 | 1.2, 4.3 | 20, 11 | 2.4, 6.7 | 4.1, 12 |
| Late pages | 0 | 1 | 3 | 0 | 0 | 1 | 0 | 0 |
| Cores withheld from 300 to 340 s, of 200 | 8.7 | 15.0 | 9.5 | 7.7 | 8.4 | 12.5 | 13.2 | 16.4 |
| A ping in the sale, ms | 1.8 | 2.6 | 2.1 | 1.9 | 2.0 | 2.5 | 2.4 | 2.5 |

The release is `2519b76b`. "With reserves" is `90736820` and two small fixes. The run of `shared-lru` also had a prototype of [the rehearsed disk](warm-up.md#rehearsing-the-disk). No window was lost while the relays were dead.

**The release scored worse than the two runs before it, probably because of the hosts.** They withheld 1.5 to 2 times as much, and pings were a quarter slower. With seeds 2 and 3, a server made about as many asks and disk reads as before. With seed 1 it made a third more disk reads, and we did not find why.
We did not run the older build again on those hosts, so a regression is not ruled out.

What each change did by itself:

- **The lab gave every server one optimiser,** even on a machine of its own. From the second run on, a server has the JVM's own number. The lost zone's median server was then ready in 12.5 s, and not 20.
- **Reserves on disk took `facets` out of the crash.** It had failed 7,200 to 9,000 lookups in that window. It now fails few more than any other backend does.
  The exception is the release's seed 1, with 4,000. Three survivors had each lost 1.5 to 2 cores just then, and were being bypassed. Reserves and packing raise a server's disk reads in the sale from 1,550 a second to 2,250, and its time from 0.62 cores to 0.67.
- **The rehearsed disk** cuts a returning server's slow pages to a third, side by side in one fleet. It also keeps the zone away 3 s longer. The full runs are too noisy to show the net gain.

The two runs that compared it were short, with a steady load and no other fault. Their scores mean nothing, since the builds were mixed and the ramp was steep. The second had 28 late pages.

Three causes are left:

- **A new JVM gets its whole load at once.** It sheds pages for 2 s, and its peers' pages wait for it. The zone's return and the crash have 65 to 78% of the slow pages in the last four runs of our allocator.
- **While a zone is away, survivors have little to spare.** The loop that holds the links to peers takes 0.5 to 0.7 of a core at 740 pages a second. A machine that loses a third of its time then sheds pages.
- **A starved machine starts slowly.** One that had lost 1.6 cores took 50 s to be ready, and not 15.

## Forty machines of 8 cores

This is the release again, with the same layout, faults and settings, but 8 cores for each server and its pages. The backends' machines still had 4. The three runs followed each other on the same machines.
These machines were not chosen with the probe, and none was changed. We read only `/proc` and `/ready`, so the sampling was lighter than above.

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| **Windows over the goal, of 60** | **7** | **8** | **3** |
| **Slow pages, %** | **0.44** | **0.91** | **0.29** |
| The same two on 4 cores | 11, 1.93 | 10, 1.50 | 9, 1.35 |
| Failed pages, % | 0.04 | 0.17 | 0.02 |
| p50, p99 in ms | 30, 115 | 27, 144 | 26, 105 |
| Fetches for 100 lookups | 4.14 | 4.17 | 3.99 |
| Late pages | 0 | 0 | 0 |
| Seconds until the lost zone is ready: median, last | 13, 23 | 12, 16 | 12, 15 |
| The same after the crash | 7, 18 | 6, 13 | 7, 8 |
| Cores withheld from 300 to 340 s, of 360 | 21.0 | 26.4 | 20.2 |
| From 150 to 450 s | 22.2 | 21.5 | 19.0 |

Each cell below has a window's slow pages in %, and then the most cores that any one server's machine had withheld. Bold windows were over the goal.

| window | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| 300 s, the zone is lost | **1.02**; 4.4 | **4.64**; 4.3 | 0.24; 3.6 |
| 305 s | 0.15; 3.6 | **2.45**; 4.5 | 0.21; 3.8 |
| 310 s | 0.38; 4.5 | **3.83**; 4.6 | 0.02; 3.2 |
| 315 s | **1.21**; 4.3 | **2.46**; 4.2 | 0.79; 2.9 |
| 320 s | 0.25; 4.3 | **3.71**; 4.6 | 0.42; 4.4 |
| 325 s, it starts to take pages | **3.13**; 3.4 | **9.00**; 4.9 | **3.97**; 3.8 |
| 330 s | **2.24**; 3.5 | **1.55**; 4.6 | **1.10**; 3.9 |
| 335 s | 0.39; 3.1 | 0.51; 4.5 | 0.64; 4.0 |
| 400 s, the crash | **1.13**; 2.8 | 0.36; 2.6 | 0.92; 2.3 |
| 405 s | **2.64**; 3.8 | **1.45**; 2.6 | 0.73; 1.9 |

Two other windows were over. Seed 1 had 12% slow pages at 160 s, while the machine of `ads` and two other backends had 2.5 of its 4 cores withheld. Seed 3 had 1.08% at 265 s, in the cut, while three servers each had 3.5 or more withheld.

- **The crash costs much less.** Its worse window had 0.9 to 2.6% slow pages, where it had 6.7 to 20%.
- **The zone's return still costs two windows in every run.** The median server was ready in 12 to 13 s, where it took 15.
- **More cores do not relieve a server's busiest loop.** While the zone was away it took 0.6 of a core on the median survivor, whose machine had 4.8 cores idle. So a host that withholds half the time probably still starves it. Seed 2 had two or three such survivors throughout, and lost every window.
- **The hosts were little better.** They withheld 6 to 7% of all cores from 300 to 340 s, against 6 to 8%. In every one of those windows, some server had lost 2.9 cores or more. So these runs do not say what machines with no neighbours would score.

The two sizes did not run side by side, so part of the gain may be the hosts'.

## True size

This is [the earlier workload](large-failures-at-scale.md#true-size), with a disk of 16 GB and `disk_writes: 40MB`. The machines had no room for a disk as large as the cache. One zone was killed for 20 s, and lost its shared memory and page cache.

| | `3d3c9a76`, seed 1 | with reserves and the rehearsed disk, seed 2 |
| --- | --- | --- |
| Windows over the goal, of 80 | 11 | 31 |
| Slow pages; failed pages | 0.70; 0.04% | 2.06; 0.15% |
| Late pages | 1 | 75 |
| Slow pages in the window of the loss | 0 | 0 |
| Seconds from the processes' start until they take pages | 22 to 34 | 20 to 30 |
| Until their caches are full | 255 to 292 | 280 to 300 |

With no disk that first wait was 75 to 103 s, since a server was first filled by its peers. Fetches did not rise by more than a few percent.

In all 11 windows of seed 1, a host withheld over 3 of one survivor's 8 cores. In 27 of seed 2's, a host withheld 4 to 5 cores from one server, long after the fault.
**Seed 2's other four windows are ours.** They had 4 to 6% slow pages, mostly the returning servers' own. The loop of each took 0.7 of a core, with its memory empty.

### Real power cuts

For this the pages came from twelve other machines, at 1,200 a second, and the disk had 7 GB. The build was `3d3c9a76`. One zone's machines lost their unsynced writes and their shared memory, and 140 s later all twelve did.

**None of 32 million reads was wrong or stale,** and every disk came back with its values. The zone took pages 31 to 36 s after its processes started. The whole fleet did so 23 to 35 s after its cut, and was back to its usual fetches in the next window.

This run says nothing of latency. Pages of a megabyte had to cross the tunnels, so every window was over the goal even before a fault, and 6,343 pages were late. By the servers' own clocks, p99 was 53 ms before the cuts and 41 ms after.

## Several cells in each zone

This is [the earlier layout](large-failures-at-scale.md#several-cells-in-each-zone) of 216 servers, at `3d3c9a76`.

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| Windows over the goal, of 21 | 1 | 5 | 6 |
| Slow pages | 0.21% | 1.29% | 0.98% |
| **Slow pages in the window of the loss** | 3.3% | 4.6% | 3.4% |
| In the worst window of the return | 0.5% | 8.2% | 8.3% |
| Late pages | 0 | 1 | 12 |
| Cores withheld in the window of the loss, of 164 | 7 | 16 | 10 |

The survivors now dial about 2,600 times a second in all, where they dialled 39,000. In the second of the loss their processor time still doubles, where it used to rise fourfold. We did not find what that work is.
The other windows came as the zone returned. Its machines were then full, each starting twelve JVMs, and took 38 to 68 s to be ready.

## `power-cuts.yaml`

Both runs had disks of 192 MB with `disk_writes: 1MB`, and a machine of 8 cores for each server. The target is one window, and 1% slow pages.

| | `bench` kills the processes | the machines lose power |
| --- | --- | --- |
| Build | with reserves | `3d3c9a76` |
| Windows over the goal, of 36 | 3, and one with no page | 9 |
| Slow pages | 0.87%, but see below | 11.9% |
| Windows over for the lost zone | 0 | 1 or 2, with about 1% slow |
| Seconds until the rebooted fleet is ready | 12 to 17 | 14 to 23 |

In the second run, pages came from other machines, and our cuts came 50 s late by mistake. One of its windows was over before any fault.

**The first run's 0.87% flatters it.** On several machines, no page is sent while every server is down and each sends its own. About 21,000 pages were never counted. Counting them as failed gives 8.7%.

The disks do their job: after the last server was ready, the next window had no slow page, and 0.2 to 0.3% misses. The cost is the start itself, which `simulate` takes as free. A reboot loses the shared memory that would show a crash, so each server has its full warm-up.

## Not tried

Machines with no neighbours. Machines of 4 and 8 cores side by side, or more than 4 cores for the backends. A disk as large as the cache. Zones added no delay.
A server whose link is full [still bypasses its peers and asks twice](large-failures-at-scale.md#true-size). No run here showed that clearly, and it was not changed.
