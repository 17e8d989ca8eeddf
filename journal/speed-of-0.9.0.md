# Is 0.9.0 faster than 0.8.0, and than Caffeine with memcached?

Every run had an EPYC virtual machine of 32 cores that ran nothing else. Values were JSON, and every answer was checked. Each release ran its own lab and JVM options. None of our runs had a wrong or stale value.
Unless a section says otherwise, the command is `bench peak.yaml --warmup 100s --duration 15s`. Compare figures only within a table, since each table had another machine.

## The release

`2519b76b` took turns with 0.8.0 and [the first version](first-version.md). No page was slow or late, and the load kept up.

| | µs a lookup | p50, ms | p99, ms | misses, % | bytes a lookup between peers; zones |
| --- | --- | --- | --- | --- | --- |
| Three zones: 0.8.0 | 28.6, 28.1, 28.7 | 18.6, 11.9, 12.0 | 40.9, 22.4, 22.8 | 5.1 to 5.2 | 553; 103 |
| 0.9.0 | 23.0, 20.6, 21.0 | 11.7, 11.1, 11.2 | 24.8, 23.6, 23.9 | 5.0 | 433 to 437; 132 to 135 |
| One zone: 0.8.0 | 18.3, 15.6, 18.3 | 11.0, 11.9, 13.7 | 25.6, 26.1, 30.6 | 5.1, 5.2, 6.3 | 666, 663, 605 |
| 0.9.0 | 20.0, 16.8, 20.7 | 14.2, 13.9, 14.8 | 32.0, 29.2, 32.7 | 6.7, 5.2, 7.1 | 587, 666, 561 |
| The first version | 36.1, 35.1 | 11.0, 9.7 | 26.8, 22.5 | 5.2 | 364 |

The first version has no JSON values, so it had random ones, and its time is worked out from its cores. There was no time for its third run. The host withheld cores in 0.8.0's first round.

Three zones take 0.73 of the time, with 0.93 of the median. **One zone is worse than 0.8.0 in every pair:** 1.09 of the time, and 1.19 of the median. Before the change below the time was 1.22, on another machine. What is left is not traced.
The held loops wait longer for a core, which may be the median's cause, but it was no better with no hold.

## A slower build in one zone

[The longer ticks](lean-path.md#one-cell-of-forty) had been taken out of cells with hubs, and we expected that to bring one zone level with 0.8.0. It did not.

| in turns | µs a lookup | p50, ms | p99, ms | misses, % |
| --- | --- | --- | --- | --- |
| 0.8.0 | 17.7, 16.5, 17.0 | 13.3, 12.8, 10.1 | 28, 29, 23 | 7.1, 5.2, 5.2 |
| `3d3c9a76` | 20.9, 20.0, 20.8 | 15.2, 15.5, 14.7 | 170, 34, 35 | 7.0, 6.0, 6.7 |

The p99 of 170 ms came from one window, in a run in which the host withheld cores.

**The first guess was wrong.** We suspected [the held loops](core-hold.md), since forty of them share 32 cores. With no hold it was worse. These runs also read each thread's time, for the first 10 s of the 15.

| in turns | µs a lookup | p50, ms | misses, % | the loops' cores | the timers' cores |
| --- | --- | --- | --- | --- | --- |
| `53189393`, before the hold and the saved hops | 17.8, 17.3 | 9.1, 9.0 | 7.1, 7.0 | 10.4, 10.0 | 0.08, 0.08 |
| That, with no shared memory | 17.3 | 12.6 | 6.1 | 9.8 | 0.07 |
| `3d3c9a76` | 17.9 | 14.3 | 5.7 | 9.9 | 0.32 |
| That, with no hold | 22.9, 21.2 | 14.8, 14.6 | 5.3, 5.3 | 11.5, 10.5 | 0.49, 0.49 |

Packing runs on the timers. So the second guess was that [offering every small copy](reach.md#small-copies-whenever-a-server-is-busy) fills the cache sooner, and starts packing for space. The next runs were scored from 100 to 150 s.

| in the order run | µs a lookup | p50, p99 in ms | misses, % | the timers' most cores in 10 s |
| --- | --- | --- | --- | --- |
| 0.8.0 | 16.9 | 12.6, 30 | 6.8 | 0.08 |
| `de11e72e`: every small copy only among cells | 16.6 | 12.4, 27 | 6.8 | 0.15 |
| The same without that change | **25.9** | 14.1, 39 | 5.6 | **3.5** |
| `de11e72e` | 18.7 | 13.8, 32 | 5.8 | 0.16 |
| Without | 16.3 | 12.8, 27 | 6.9 | 0.15 |

The change shipped. Two runs each are thin evidence, but the three tables agree. The dear run was one in which the controller was slow to skip hops, as its fewer misses show, and `de11e72e` did not pack in that state.
The burst was fading by 140 s. Any fleet that stays longer at this rate may meet it too, so a window of 15 s understates the cost of a cache that is full. No longer run was made.
The runs with no hold had that same state, so they do not show what the hold gains by itself.

## Smaller fleets, side by side

The rest of this page is `906e87e0` with the change of `de11e72e`, and has one run of each. But for Black Friday, four fleets ran at once on separate cores, which may be two threads of one physical core.
A first attempt ran nothing, since its build failed. It had run two Maven builds at once on an empty repository.

### Embedded

`peak.yaml --servers 10` on 8 cores. No page was slow.

| | µs a lookup | p50, p99 in ms | misses, % |
| --- | --- | --- | --- |
| `--embedded` | 25.2 | 11.2, 24.9 | 9.8 |
| 0.8.0, `--embedded` | 23.2 | 10.9, 24.4 | 9.9 |
| `--rival caffeine+memcached` | 36.3 | 10.2, 30.5 | 12.2 |

The rival had 20 late pages, and its load did not keep up. Forty embedded servers were not run.

### The rival, through the loss of a zone

`lean-zone-loss` has 18 servers of 32 MB in three zones, at 2,000 pages a second. Each fleet had 8 cores. Here the zone is lost at 120 s and does not return. The rival had [a copy in each zone](rivals.md#zones), and zstd.

| | `--embedded` | the rival, near share 0.25 | near share 0.6 |
| --- | --- | --- | --- |
| Windows over, of 8 | 0 | 8 | 8 |
| Slow pages; failed pages | 0.044%; 0 | 99.8%; 96% | 99.9%; 97% |
| Slow pages in the window before the loss; in its own | 0; 0.34% | 99.8; 99.9% | 99.9; 99.95% |
| p50, p99 in ms | 12.6, 72 | 513, 557 | 511, 549 |
| Misses | 5.5% | 13.7% | 15.0% |
| µs a lookup | 57 | 65 | 64 |
| Stale reads, of 11 to 12 million | 0 | 131,631 | 30,665 |
| Late pages, with the warm-up | 172 | 6,269 | 5,240 |

Our run exited 1 for its late pages. The three that we saw listed were at 57 s, and the load fell behind in the warm-up.

**This does not show how the rival bears a loss.** The lean backends have 1.5 to 2.2 times the workers that an ideal cache needs, and the rival's misses overloaded them before the loss. It sheds no load, so nearly every page then failed.
One copy over all zones would have three times the shared memory, and was not run. Nor was a rival with more memory or more workers. A sale's peak was not tried.

### The highest rate

`scripts/overload highest-rate.yaml 24000 --servers 8 --cpus 0-3`, with six more cores for the load and the backends. Figures are pages a second within the goal.

| | highest rate | offered 24,078 | 32,773 | 47,709 |
| --- | --- | --- | --- | --- |
| This build | 9,778 | 11,372 | 11,099 | 7,837 |
| 0.8.0 | 8,174 | 8,927 | 11,701 | 11,324 |

That is 1.2 times, where the aim was 2. The ramp rises by about 950 pages in each window, so the difference is two windows. In our run the load sent 0.12% of its pages late. Why we serve less at the highest offer was not traced.

### Power cuts

`power-cuts.yaml` with disks of 192 MB and writes of 1 MB a second. Twelve servers, the load and the backends shared 6 cores.
The lost zone cost no window. After the reboot of all twelve, nearly every page failed for 65 s: 14 windows of 36 were over, with 36% slow pages and 42 late ones.
That fits the 60 s for which `bench` lets a server warm up, on half a core each. [Separate machines](disks-at-scale.md#power-cutsyaml) lost four windows.

## Black Friday on one machine

`black-friday.yaml --zones 3`, alone on the machine, had 16 windows of 60 over the goal, 12.8% slow pages and 0.45% failed pages. A lookup took 34.7 µs, and 4.7% missed. None of its 205 million reads was wrong, stale or late.
Fifteen of the windows were in the sale or just after, and one was at 430 s. The servers took 20 cores over the whole run, and the load sent 15% of its pages late. An earlier run of 0.8.0, on another machine, had 15 windows, 14% and 38 µs.

## Not run

`storefront.yaml` has had no scored run on real processes.
