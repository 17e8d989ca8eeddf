# Does the new peers' path hold at a thousand servers, and in `worst-friday`?

One machine of 32 cores holds about a hundred servers, and [cannot carry `worst-friday.yaml`](large-failures-at-scale.md#one-machine). Each question was written down before its runs.

1. Before any change: on forty machines of 8 cores, what does the loop that holds the links to peers spend its time on while a zone is away, and what does a returning server still compile?
2. What does each of 1,000 servers cost at rest, under 1,000 drops a second, and after a zone has been cut off? Does `thousand-zones.yaml` keep its goal? What does 0.9.0 cost on the same machines?
3. Does `worst-friday.yaml` hold on forty machines of 8 cores, beside 0.9.0 on the same machines? Where does its time go now?
4. How long does a whole fleet take from a reboot to its first page?
5. What breaks next, with more servers or more drops?

| question | answer |
| --- | --- |
| 1 | [The profile is flat](lean-path.md). That loop had 55% of a server's samples, and the disk's two threads 24%. [Warming in the fleet](warming-in-the-fleet.md) has what was compiled. |
| 2 | A server rests at 0.02 cores and 175 segments a second, and drops add 0.013 cores and 100 segments. **The lost zone costs a window.** 0.9.0 never settles. |
| 3 | **Not in every run.** The median page takes a quarter to a half less time than with 0.9.0, but a run still loses up to two windows. [The time has its own entry](where-the-time-goes.md#after-the-new-path). |
| 4 | About 2 s, where 0.9.0 takes 9. |
| 5 | Ten times the drops hold too. More servers, and true value sizes, were not tried. |

## The machines

They were EPYC virtual machines on shared hosts, joined by tunnels: 42 of 8 cores for servers and their pages, eight of 4 for backends and relays, and one for controllers and `bench`.
We read `/proc` every second or every five, and in `worst-friday` each server's metrics too. The relays' death and the cuts were caused from outside, within about 2 s of their times.

**The hosts decide more of the score than the build does.** Each group of runs had a new set of machines, and we chose none. In the first, nine of the forty lost 3 to 5 cores all the time. So only runs on one set can be compared, and even there a host turns bad or good within minutes.

## `worst-friday`

Every whole run is here, in the order run. None had a wrong or stale read, and each checked about 205 million.

| machines | build | seed | windows over, of 60 | slow pages | p50; p99, ms | fetches for 100 lookups | bytes between zones for a lookup | late pages | cores withheld in the sale: mean; worst machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First set | `a0043e25`, before the new path | 1 | 24 | 5.5% | 44; 500 | 4.62 | 88 | 73 | 1.4; 5.2 |
| Another | `bb1f0621` | 1 | 3 | 0.27% | 24; 105 | 4.09 | 132 | 0 | 1.4; 3.9 |
| The last | 0.9.0 | 1 | 1 | 0.11% | 27; 88 | 4.71 | 84 | 0 | 0.6; 2.3 |
| | `a92c89a1` | 1 | 0 | 0.07% | 15; 71 | 3.96 | 111 | 0 | 0.5; 4.6 |
| | `d24fa323` | 2 | 2 | 0.17% | 20; 79 | 3.76 | 124 | 0 | 1.0; 2.9 |
| | 0.9.0 | 2 | 1 | 0.14% | 26; 91 | 3.81 | 91 | 0 | 0.7; 3.8 |
| | `6dcdd746` | 3 | 1 | 0.06% | 17; 70 | 3.74 | 112 | 0 | 0.7; 3.2 |
| | 0.9.0 | 3 | 2 | 0.22% | 28; 104 | 4.08 | 86 | 0 | 0.7; 3.5 |

**On sound hosts, 0.9.0 scores about as well as the new path does,** and far better than in [its own release's runs](disks-at-scale.md#forty-machines-of-8-cores). What the new path shows there is the median. Its gain on bad hosts rests on the first two rows, which had different machines, and on [a trial within one fleet](intake.md).

The crash cost a window in every run but one. `d24fa323` also lost a window in which a host withheld 5 of a server's 8 cores. It has [a fix](bugs/stand-ins-flooded-a-backend.md) that makes more asks wait for a late server. Whether that cost any of `a92c89a1`'s gain is hidden by the hosts.

Three more runs had a steady load, and switched designs every 10 s. [Hops and ticks](hops-and-ticks.md) has those.

## A thousand servers

The workload is `thousand-zones.yaml`: 1,000 servers of 16 MB in three zones, at two pages a second each, with a zone lost near the end. Each machine ran 24 servers, with only the quick compiler and no warm-up. The figures are one server's, on the median machine.

| | `6db32686` | `a92c89a1` | `d24fa323`, with a shorter run | `bea13836` | 0.9.0 |
| --- | --- | --- | --- | --- | --- |
| Seconds from the start to rest | 50 | 65 | 50 | About 100 | Not by 105 |
| At rest: cores; segments a second | 0.021; 178 | 0.022; 174 | 0.022; 179 | 0.030; 310, not yet at rest | 0.20; 5,500, and 115 dials |
| With 1,000 drops a second | 0.033; 275 | 0.035; 275 | | 0.043; 372, likewise | |
| With 10,000 drops a second | | | 0.097; 540 | | |
| At rest after the drops | 0.019; 230 | 0.021; 230 | 0.022; 226 | 0.022; 222 | |
| Seconds until upkeep is usual, after a zone was cut off for 30 s | 15 | 15 | | | |
| Windows over the goal, with pages | 3 of 22 | 2 of 22 | 1 of 8, with no drops | 1 of 22 | |
| Slow pages in the window of the lost zone | 17% | 15% | 16% | 16% | |

The last four columns had the same machines. We did not trace why `bea13836` took longer to come to rest. A run had up to 81 late pages, and those that we saw came at the lost zone or beside a starved machine.

No server dialled at rest. Each held about 1,200 files and 320 MB, against 310 MB before it had met its peers. No drop was refused, and no read was wrong or stale. Two builds before these [never settled](upkeep.md#the-steps).

One key was also dropped every 2 s, and every server was then asked whether it had heard. In the rounds that asked after 0.5 s, all 1,000 had said so by 1.2 s under 1,000 drops a second, and by 1.4 s under 10,000. As the zone was lost, 29 of 666 had not heard after 1 s, and were not asked again.

### What stands in the way

- **The lost zone's window.** The servers' own histograms show it too, so it is not the load's doing. Each survivor spends about 0.3 core-seconds more in those 10 s, on closing 333 links, ranking again and compiling that code. No one part has much over a tenth of the profile.
  A machine's 24 servers so need all its 8 cores for a second, which matches the 15%. On machines of their own, each loop would still have that work. We guessed that rebuilding the homes was most of it, but mending that took only two points off.
- **Rest after drops.** Idle servers send 50 segments a second more once drops have flowed, which misses the 200. We guessed at heartbeats that came together, and then at frames that were sent twice. Both were mended, and it stayed.
- **A cut zone's return** takes 15 s and not 10, since the links that were in use have closed and must be dialled again.
- **The drops' 0.013 cores** are mostly the system's cost for each frame.

## A whole fleet's reboot

Two fleets of twelve ran side by side, with `power-cuts.yaml`'s backends and no disk. Each lost every process and its shared memory twice. The page cache stayed warm, and `/ready` was read once a second.

| seconds from the kill until ready | first server | half | the last |
| --- | --- | --- | --- |
| 0.9.0 | 9, 9 | 9, 10 | 17, 18 |
| `a92c89a1` | 2, 2 | 3, 3 | 9, 7 |

The new fleet then needed about 35 s to meet the goal again, since its backends are too lean to refill it sooner. That of 0.9.0 needed 10 s more.
