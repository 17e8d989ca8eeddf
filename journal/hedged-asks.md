# Should a late ask be repeated at another server?

## The problem

[The intake](intake.md) deals with a server that keeps being slow. A sound server also stalls now and then, and its asks then wait out the patience, which is up to 60 ms. A page of fifteen asks meets the slowest 7% of round trips as a matter of course.

## What was built

[The patch](hedged-asks.patch) repeats an ask that has had no reply for the mean round trip and two deviations, or for 8 ms if that is longer. It does so only where the repeat can cost no fetch:

- Beside a late home in the cell, it asks the fleet home.
- Beside a late fleet home, it asks a witness, which answers from its copy or passes the ask on. It does not do so for a backend whose misses are often fetched.

It used only the upper half of the budget for repeats, and did nothing in a fleet of one cell.

## Results

In [the seeded simulation](intake.md#in-the-seeded-simulation), with the intake's threshold at 2 ms, each cell gives p90 and p99 in ms:

| starved servers; the mean stall | without | with |
| --- | --- | --- |
| None; 10 ms | 13.1, 28 | 12.8, 28 |
| None; 30 ms | 14.7, 60 | 12.9, 55 |
| 1; 20 ms | 13.5, 48 | 12.8, 43 |
| 6; 20 ms | 14.1, 48 | 12.8, 44 |

It added up to 0.4% to the fetches. On forty machines, one fleet switched design every 10 s under a steady 20,000 pages a second. Each figure is the median of the windows.

| | windows | p50, p99 in ms | slow pages, % | a server's cores |
| --- | --- | --- | --- | --- |
| Without | 8 | 26, 96 | 0.15 | 0.96 |
| With | 9 | 26, 123 | 0.61 | 0.98 |
| Without, and no ticks | 6 | 25, 109 | 0.40 | 1.02 |
| With, and no ticks | 5 | 21, 112 | 0.23 | 1.03 |

The two pairs disagree, and a single design's windows ranged from 0.03 to 1.4% slow. So any gain is smaller than the hosts' noise.

## Why it was left out

The slowest pages are of two kinds, and a hedge helps neither. Some are a starved server's own. The others probably wait for a key that only its stalled fleet home may fetch, which a repeat could save only by fetching it twice.
What is left is a tenth of p90 in a simulation, for one more rule on the route.

It would be worth another look on a network with a long tail of its own, and for pages that are seldom fetched.
