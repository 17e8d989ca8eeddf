# How is a ceiling learned when a price hides the queue?

## The problem

With [a price for fetches](whole-pages.md), `lean-zone-loss.yaml` lost the first window after the zone went, with 3.7 to 5.2% slow pages. Before the price it lost none.

A log of the allocator's beliefs showed why. `reviews` can serve about 380 fetches a second, and was overloaded in the cold start. A cold start's queue used to be recognised by answers of four times the usual latency. The price keeps the queue shorter than that.
So the ceiling stayed a guess of 1,250, and `reviews` was left with 10% of the cache and three quarters busy. A backend whose ceiling had been measured held 25%, and was a tenth busy.

## The options

All runs are simulated. The generated workloads are from `generate --pooled --lean --failures`. Figures are slow pages, with seed 1 unless they say otherwise.

| | the lost zone's first window, seeds 1 and 2 | workload 1001 | 1021, seeds 1 and 2 | 1033 |
| --- | --- | --- | --- | --- |
| As it was | 5.1, 5.2% | 0.61% | 2.6, 2.9% | 0.024% |
| **Fetches that are held back at the most that a backend has served show its ceiling** | 0, 0 | 1.0% | 5.4, 2.9% | 0.035% |
| That, and the harm counts a 3% chance of a third fewer entries | 0, 0 | 1.0% | 5.6, 3.8% | 0.054% |

We expected to need the last row, which is insurance against a lost zone. It took the window's p99 from 81 to 42 ms with one seed, and changed nothing with the other. It was a little worse on the generated workloads, so it does not ship.

The chosen rule has a cost too, in three of those four runs. We did not trace that. Before the price, the allocator also learned ceilings from a cold start, and those workloads had 1.0, 13 and 0.032%.

## A price counts too

After [the price was mended](whole-pages.md#a-second-look), seed 2 lost its window again: the cold start's overload now refused too few pages to count. These are slow pages, in the 15 s around the loss for the zone.

| | zone, seeds 1 to 4 | 1001 | 1021 |
| --- | --- | --- | --- |
| Fetches held back, in two rounds | 0, 2.1, 0, 0% | 0.85% | 4.6% |
| In one round | 0, 0.04, 0, 0% | 0.55% | 5.6% |
| **Held back or priced, in two rounds** | 0, 0, 0, 0 | 0.57% | 4.6% |
| Held back, and at twice the usual latency | 1.8, 1.5, 4.1, 2.4% | 0.56% | 2.5% |
| No such rule | The same | 0.56% | 2.5% |

So the rule is what saves the zone's window, and also what puts workload 1021 at 1.26 times the 3.6% of `shared-lru`. We have not traced that cost.

A fleet that has never been overloaded still knows no ceiling, and so still buys no space against a lost zone.
