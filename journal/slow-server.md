# How can one slow server be kept from slowing the whole fleet's pages?

[The intake](intake.md) has since replaced the rests that this chose.

## The problem

On [forty machines](own-cores.md), a host often withheld half the cores of one server. That server has 2.5% of the pages, and only a fifth of those were slow. Yet 1 to 3% of the fleet's pages were slow.

I had blamed the server's own cell, since one prompt answer to a ping made it a home again. Splitting one such spell by zone showed that this was at most half the story.

| pages over 134 ms, on healthy servers | |
| --- | --- |
| In the slow server's own zone | 0 to 3% |
| In a zone where it was one server's gateway | 7 to 9% |
| In the third zone | 2 to 4% |

Its own cell was passing it over nearly all the time. The other cells were not, for two reasons. A server went back to its first gateway as soon as that one answered a ping, however late.
And patience with another cell comes from the round trips to all other cells, of which there were only two. So a slow gateway raised the limit by which it was judged.

## The options

| design | for | against |
| --- | --- | --- |
| Less patience, to fit the page's goal | No new state. | A sound server's round trips reach 30 ms on this network, and each false alarm costs fetches. Each stall would still catch pages. Not built. |
| The slow server leaves the pool by itself | All its peers agree, so no key is fetched twice. | It cannot see a slow network path, and it would need a new field in a peer's status. Not built. |
| **Choose each gateway by its lag** | A gateway keeps nothing, so a change costs no fetch. | Each gateway is pinged four times a second while its cell is being asked. |
| **Rest a home that keeps relapsing** | The asker sees every kind of slowness. | The home's keys are fetched again by their next homes. |

A rest changes only where misses go. The resting peer still counts as prompt, since that state also decides who is told of drops again after a restart, and who fills whom.
At most one server in six may rest, as Envoy limits its ejections. Otherwise a cell that is all short of cores would stop pooling.

## In the seeded simulation

Three cells of eight served 1,000 pages a second, of eight skewed keys. A message took 2 to 6 ms, and a fetch 10 to 70 ms. Every server stalled for 5% of the time, and one for half of it. Stalls had random lengths.
Each cell gives the p99 in ms and the slow pages of the *other* servers, for one seed.

| the mean stall | neither | gateways by lag | both | fetches, neither → both |
| --- | --- | --- | --- | --- |
| None | 98; 0 | 99; 0 | 99; 0 | 25,945 → 25,962 |
| 5 ms | 101; 0 | 101; 0 | 100; 0 | 26,018 → 25,987 |
| 15 ms | 107; 0.03% | 104; 0.01% | 101; 0.02% | 26,347 → 26,298 |
| 40 ms | 120; 0.26% | 119; 0.26% | 99; 0.03% | 26,564 → 26,278 |
| 100 ms | 135; 0.56% | 117; 0.33% | 100; 0.04% | 26,794 → 26,263 |
| 40 ms, in one cell of twelve | 106; 0.21% | | 82; 0.03% | 26,997 → 26,575 |

Resting saved fetches. An ask that is given up is often fetched twice, and a rested home is not asked at all.
When *every* server of a cell of twelve stalled for a third of the time, rests added no fetches with stalls of 5 or 15 ms, and 2.5% with 40 ms. The p99.9 then rose from 284 ms to 328.
I also tried that on real processes, but other work filled their cores and every page failed, so that run showed nothing.

## On forty machines

One fleet ran Black Friday's sale at a million lookups a second, with `shipping` slowed fivefold. One server was stopped for half the time, in stalls of 20 ms on average.
By chance, hosts also withheld 1 to 2 cores from three servers of another zone. The fleet switched design every 8 s by the wall clock, for three rounds, and the first 2 s of each turn were left out.
Latencies are the medians of 200 ms windows.

| | p50, p99 ms | slow pages | in each round | fetches a page | a server's cores |
| --- | --- | --- | --- | --- | --- |
| Neither | 69, 177 | 4.07% | 6.7, 3.9, 1.6% | 3.46 | 0.68 |
| Gateways by lag | 60, 163 | 2.62% | 4.2, 3.3, 0.4% | 3.37 | 0.66 |
| Rests | 60, 159 | 2.38% | 4.4, 2.1, 0.6% | 3.50 | 0.68 |
| **Both** | 53, 148 | **1.30%** | 2.1, 1.7, 0.1% | 3.38 | 0.67 |
| Both, with ticks of 1 ms and not 3 | 52, 134 | 0.90% | 0.9, 1.2, 0.1% | 3.38 | 0.70 |

The hosts eased in the third round, which left mostly the one server that was being stopped. In the first two, nearly all the slow pages that remained were in the zone with three slow servers. Only two of its thirteen may rest.

Shorter ticks may help a little, but the rounds differ by more than that gain, and they cost processor time where cores are short. They were left alone.

## What is left

The slow server's own pages are still slow: 5 to 40% of them. Only a load balancer can mend that, and `/ready` fails only for stalls of over 50 ms.
A fleet that loses a third of *all* its cores in a sale is past its capacity, and no choice of peer helps.
