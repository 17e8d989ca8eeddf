# Can a fleet lose half its servers at once, from every zone?

## The problem

`worst-friday` kept its goal in simulation through lost relays, a cut and a lost zone, but [never through the crash](disk-tier.md#results-in-simulation) of half the processes. That window had 5.8% slow pages.

A key has two homes among cells, and often a copy in the third zone. [Spares](spares.md) are placed against the loss of a zone, and a crash that takes half of each zone takes all three copies of one key in nine.
`facets` is five times slower at that moment, and can fetch only 2.3% of its lookups.

I first looked for a bound that would put this beyond any cache. There is none: six copies lose one key in a hundred, and the fleet's disks have room for about six copies of everything that repeats.

The allocator cannot pick out `facets` in advance. That backend has not missed for minutes, so nobody has seen that it is slow. The insurance must cover every backend that seldom misses.

## Options

| option | |
| --- | --- |
| More homes in memory | [A third home among cells](one-route.md) already costs more misses than it saves. Not tried again. |
| Each server writes to its disk whatever its pages read | It needs no message. By arithmetic, 250 MB of each disk would cover 72% of the lookups of `facets` alone. Not built. |
| Erasure coding | Far fewer bytes, but a miss would need several peers. Not built. |
| **The next servers in the key's ranking keep it on disk alone** | Chosen. The route already goes to the best server that is up, and each server tries its disk. So only the supply changes: the same hints and passes go to more servers, marked as reserves. |

A backend gets as many keepers as hold the loss of half the servers to a doubling of its fetches. The most is six, and one for every three servers.

## What each part gains

These runs are `worst-friday` with an eighth of its keys, pages, memory, disk and writes, on forty servers, with seed 1. Workers were divided too, but no backend has under four, so `facets` can serve 100 fetches a second. A true eighth would be 69.

| keepers | a new key's uses | packed on disk | fetches of `facets` in the crash's second | slow pages in that window | misses in the run |
| --- | --- | --- | --- | --- | --- |
| 2, as before | The hit ratio | No | 268 | 6.5% | 4.68% |
| 5 | Its fourth power | No | 137 | 2.7% | 5.42% |
| 6 | Its fourth power | No | 132 | 2.4% | 5.48% |
| 2 | The hit ratio | Yes | 222 | 6.1% | 4.10% |
| 6 | The hit ratio | Yes | 80 | 0.04% | 4.27% |
| **6** | **Its square** | **Yes** | 40 | 0.01% | 4.62% |
| 6 | Its fourth power | Yes | 34 | 0 | 4.78% |

A reserve was worth an eighth of a new value in those runs. At a quarter, with five to seven keepers and powers of 2 to 8, three more runs gave 116 to 134 fetches unpacked, and two gave 18 and 37 packed.

**Reserves alone did almost nothing.** At a quarter of the size, they took `facets` from 340 fetches to 277. With four times the disk and sixteen times the writes they took it to 22, so the route was right and the budget of writes was short.
Counting the writes showed two leaks:

- **A third went to keys that never repeat.** A new key was expected to be used as often as its backend hits. But `ads` hits a third of the time on a few hot keys, and its other keys are read once. Squaring the ratio moves some of those writes, and costs misses at backends that have room for them.
- **Short values were written plain.** Memory packs them with a dictionary, which would not outlast a reboot. They are now packed by themselves, and unpacked as they are read, so that memory gets what it got before. That alone cut misses by an eighth.

## Results

These are simulated at full size, with the shipped values.

| | seeds 1, 2 and 3 | before |
| --- | --- | --- |
| `worst-friday`: windows over, of 60 | **0, 0, 0** | 1, 1 |
| Its slow pages | 0.0047, 0.0042, 0.0048% | 0.102, 0.102% |
| `power-cuts`: slow pages, with one window over each time | 0.46, 0.41, 0.43% | 0.46, 0.41, 0.42% |
| `large-catalogue`: slow pages, with no window over | 0.006, **0.012**, 0.005% | 0.007, 0.006, 0.006% |
| The same with an eighth of the memory | 0.010, **0.015, 0.016%** | 0.014, 0.013, 0.009% |

The last two rows are a little worse, by about twenty pages in a run, and miss their target of 0.01%. Their values do not compress, and their fleet is too small for reserves, so only the squared ratio or chance can have moved them.

**The allocator adds nothing here.** With the same servers, route and disks, and seed 1:

| policy | windows over | slow pages | misses |
| --- | --- | --- | --- |
| `tail-blame` | 0 | 0.0047% | 4.22% |
| `shared-lru` | 0 | 0.0044% | 3.87% |
| `robinhood` | 0 | 0.019% | 3.91% |

The likely reason is that the disks hold nearly all that repeats, so that no split of memory makes a backend miss.

### Where the extra fetches go

We traced each backend in `worst-friday` with a twentieth of its keys, pages, memory, disk and writes, on 12 servers, with a twelfth of its workers. The allocator makes 4% more fetches at that size, and they all go to one backend.

| part of memory; fetches a second | `tail-blame` | `shared-lru` |
| --- | --- | --- |
| `ads`, which takes 3 ms and is at most 13% busy | 4%; 535 | 16%; 490 |
| `reviews`, `recommendations` and `facets`, which are slow at times | 32%; 6.3 | 23%; 6.8 |
| The other sixteen | 51%; 605 | 49%; 604 |

So the guess was right. Memory is priced as if each miss were a fetch, but the disks answer the dear backends' misses. The memory that those backends win saves disk reads, and `ads` pays with fetches. No slow page waited for `ads`.

| whose misses have their own costs, with seed 1 | fetches for each 100 lookups | slow pages |
| --- | --- | --- |
| Memory's and the disk's, as it is | 3.93 | 0.0051% |
| Both, but each cost is replaced by its square root | 3.90 | 0.0028% |
| Only memory's | 3.89 | 0.0045% |
| Only the disk's | 3.83 | 0.0039% |
| `shared-lru` | 3.78 | 0.0045% |

The slow pages differ by a few pages in a run, which is chance. There is no tail here for any split to win.

**Nothing was changed.** Equal costs in memory would save three fifths of the extra fetches. But they would also switch the allocator off where a disk is too small, too slow or lost, and with disks it [gains on other workloads](forty-workloads.md). We did not run those with equal costs.
The right cure is to discount a backend's cost in memory by the part of its misses that the disk answers. A policy has one cost for both tiers, so servers would have to work that out. It was not built.

In the first run on [forty machines](disks-at-scale.md), no lookup of `facets` failed at the crash, and that window went from 13 to 26% slow pages to 2.8%. It is still over the goal there, [for want of processor time](where-the-time-goes.md), and later runs on busier hosts were worse.

## What it does not do

- Values that do not compress get the unpacked rows, so they need about three times the `disk_writes` for the same insurance.
- Each server counts its own hits. A server that takes no pages, and whose peers read their own copies, makes too few reserves.
- A reserve that the budget refused is offered again only at a sampled hit of its key.
- With no disk there are no reserves, and the crash still costs a window.
