# Slow pages when memory is scarce, with the pool on

## The problem

0.4.0's allocator was tuned with the pool off, and [better guesses at the split](foresight.md) had little left to give. We wanted half its slow pages on
workloads whose memory is scarce even pooled.

`generate --pooled` was fixed first (`aa2b1ad`). Tuning used its seeds 1 to 50. The final set is the first 30 seeds from 5000 on in which 0.4.0, with run seed 1, misses 5% of windows, and a 4 GB
cache with no lost server misses none: 5001, 2, 5, 6, 8, 9, 13, 15, 16, 19 to 23, 26 to 29, 31, 35 to 37, 43 to 46, 48, 49, 51 and 53. Over three seeds, 5029 misses only 4.9%.
All is in virtual time unless it says otherwise. A ratio is a geometric mean of slow pages, with 0.005% added to each side.

## Where the slow pages were

We expected bad splits. But traces showed a backend 20% past its ceiling making over half its misses slow, *under a fetch budget*. There were two causes.

**Repeated asks went first.** An asker repeats its ask after two fifths of the deadline. At the home that looked like a second page wanting the
key, which is the highest priority. So workers served pages that were slow already, and fresh ones waited their turn to become so. With the pool off this never showed.

**A budget waited for failures**, which takes a queue two to five seconds. It now also starts when bunched, late latencies have risen over two
rounds. That did as well as starting on the first bunched round, which a flat delay would also trigger. A delay that builds gradually now starts a budget, until a cut proves vain.

| sixteen one-backend overloads, 4 to 39 servers | slow pages | failed pages | ratio |
| --- | --- | --- | --- |
| 0.4.0 | 31.6% | 16.3% | 1 |
| repeats keep their place | 19.7% | 12.8% | 0.69 |
| and a start on the first bunched round | 15.6% | 10.6% | 0.54 |
| **or on a rise over two rounds, with 15% late** | 15.3% | 10.7% | 0.52 |
| and a budget that lasts while answers are near the goal | 15.3% | 10.7% | 0.52 |
| and half the slack; a quarter | 15.5%; 16.0% | 10.8%; 11.0% | 0.52; 0.54 |

The excess over the ceiling alone is about 7.5% of pages. The rest is the first two seconds, and pages with several misses, whose homes each hold back a different page.
A priority for each page, carried in its asks, would fail whole pages. We did not build it: by Poisson arithmetic it gains 1.3 times at 0.7 misses a page, and less below.

Real processes agree. With four servers and one such backend, `bench` gave 39.7% slow pages on 0.4.0 and 16.0% after, one run each. `simulate` gave 40.8% and 16.7%.

## Spare homes

Spares arrived meanwhile, and on four tuning scenarios gave 2.4 times the slow pages and 41% more fetches. A spare is paid for all the time, and is of use only while a server is lost.

| six tuning scenarios, two with lost servers | ratio to one home | fetches |
| --- | --- | --- |
| Stop hinting spares when capacity misses pass 1% of hits | 1.13 | +14% |
| The same, and at most two homes | 0.91 | +4% |
| One home for that backend from then on | 0.93 | +5% |
| One home for all, once a dear backend is short of space; or a paced one | 1.10; 1.24 | +4%; +5% |

Stopping hints failed because the rebalancer went on making spares. What shipped is a smooth form of the third row: a capacity miss counts as many fetches when a backend's homes are counted.
The weight is a real trade against surviving lost servers. It was 100 for the final set, and was then lowered to 15, for backends with few capacity misses to keep their spares.

| the final set, seed 1, at `fd75032` | ratio to 0.4.0 | windows over the goal (0.4.0: 31.2%) |
| --- | --- | --- |
| weight 100 | 0.55 | 28.6% |
| weight 15 | 0.71 | 32.4% |
| weight 15, and one home for ten minutes after an overload of capacity misses | 0.67 | 31.4% |

Even at 100, nine of those scenarios had 0.54 of the slow pages with no spares at all. We suspect spares made while the cache was filling, but did not prove it.

## Insuring the donors

In `generated-80046`, unpooled, a backend of tiny values holds 32% of one shared cache. We gave it 10%, in favour of another that had never been slow either, on a guess at both ceilings.
0.4.0 has 2.94% slow pages there, and `shared-lru` now has 0.13%.

| | `generated-80046` | price on tuning scenarios |
| --- | --- | --- |
| The earlier budget alone | 1.06% | 1 |
| No cost under 0.3 of the mean | 1.23% | 1.03 |
| A floor on each backend's cost times its fetches | 3.81% | 1.33 |
| Guaranteed space for 1.2 times its fetches in a shared cache, up to an equal share | 1.17% | 1.16 |
| The same with no cap | 0.17% | not run |
| One cost for all backends that have never been slow | 0.16 to 0.19% | 1.08 |
| **One cost for those of them that are short of space** | 0.19% (0.22% over three seeds) | 0.92 |

The last row leaves a backend that holds all its keys its own cost, which protects its spares. It is still over 20% worse than `shared-lru` there, by 0.06% of pages.

## Ablation

Eight tuning scenarios (five or six for the last three rows), one seed, each change alone. Differences under about 5% are noise.

| change | ratio | verdict |
| --- | --- | --- |
| No replay of past harm | 0.93 | removed |
| Slow pages weigh 30, not 6 | 0.92 | taken: a budget now confines an overload to its excess |
| Always trust guessed ceilings | 1.06 | the discount stays |
| No margin on the miss curve, and no owner's advantage | 1.08 | they stay |
| A fixed mix of the others' slowdowns, not an estimate of novelty | 1.00 | removed |
| Donors give way five or six times as fast | 1.01 | unchanged |
| Ceilings guessed at 3 times the plain load | 1.05 | unchanged |

The fetch budget's own constants were not ablated. Those scenarios all queue, which was a mistake: in the final set, two with merely slow offenders (5035 and 5046) are 1.6 and 4.4 times worse than in 0.4.0.
Past harm probably protected them. Less weight on guessed overload, or on the others' slowdowns, gained nothing overall.

## Turning a backend's pooling off

0.4.0 skipped the hop for half an hour if homes seldom hit, or if a hop took twice as long as a fetch. Homes seldom hit just when copies work best. It then dropped all
copies at once: in `quiet-backend`, 4% of windows missed the goal. The rule could save only processor time, so it was deleted, and no window is now over.
Copies go slowly when the operator turns pooling off. [Hedging](hedging.md) was built too, and left out.

## The result

At `063e1a4`, with nothing tuned on the final set. Three seeds, but one for the last two rows.

| | windows over goal | slow pages | ratio to 0.4.0 | fetches |
| --- | --- | --- | --- | --- |
| 0.4.0 | 30.9% | 4.82% | 1 | 1 |
| **`tail-blame`** | 28.2% | 2.55% | 0.49 | 1.02 |
| `shared-lru` | 45.8% | 5.74% | 1.11 | 0.97 |
| `robinhood` | 46.7% | 9.30% | 1.87 | 1.18 |
| `static` | 53.5% | 14.2% | 2.87 | 1.26 |

The median ratio is 0.69: two scenarios that lose servers pull the mean down. Against each scenario's best baseline it is 0.55, and none is 20% worse than `shared-lru`. Windows hardly moved, since
an overload's excess is still over 1% of pages.

| one lever taken out, seed 1 | slow pages rise by | its cost in fetches |
| --- | --- | --- |
| Repeats keep their place | 41% | none |
| The earlier budget | 13% | none |
| Spares | 9% | 5% |
| One cost for unproven donors | 2% | none |

Of 48 unpooled scenarios (120000 on, one seed) the ratio to `shared-lru` is 0.81. Two are over 20% worse, over three seeds too: `generated-120014` (4.84% against 2.78%) and `generated-120041` (2.29% against 1.70%).

`stale-policy`, unpooled, still has 18% of windows over, though its slow pages fell from 2.9% to 2.1%. The slowed backend can fill only as fast as it serves, about 0.65% of the cache a second, so each
spell costs three or four windows whatever the policy grants. With seed 1, `blind-lost` has 4.2% of windows over, `blind-late` 5.8%, `blind-quarter` 18.3% and `harmful-moves` none, all within 0.4.0's range.
`wasted-moves` has 10.8% against 10.0%, with the same slow pages. `crowded` has none.

## A second pass

Five things were traced, on the scenarios that had gone worst. Six of the final thirty (5005, 5020, 5029, 5035, 5044 and 5046) were looked at, so that set is **no longer wholly unseen**.

| what was wrong | change | commit |
| --- | --- | --- |
| Once a budget had drained a small backend's queue, its answers were brief, the limit was lifted at once, and all that was held back flooded it again. | It opens gradually. | `03677ff` |
| A backend that was often late with no queue was held to a third of its workers for as long as it stayed slow. | A cut that costs throughput is undone. That shows sooner than latency did. | `3f52051`, `24a9e34` |
| A slow backend lost its space between spells. The horizon was the whole cache's turnover, which copies cut to seconds, and its own spells were diluted by the others'. | The horizon is its own time to refill. Donors give way faster, within a load that they have served. | `e72d13d` |
| A fixed mix of a backend's own history and the others' lost a quarter of the windows where backends take turns, or starved one that is slow again and again. | Whether spells repeat is learned, which the ablation above had found worthless on scenarios that all queue. | `2d0bc46` |
| Losing two servers of four overloaded backends, with memory to spare: 15.8% of 5005's pages were slow. | Cells of four and five get a second home. It is now 0.5%. | `0276c49` |

Together, on the thirty. The gain of each alone was not recorded.

| | windows over goal | slow pages | ratio to 0.4.0 |
| --- | --- | --- | --- |
| 0.4.0, three seeds | 30.9% | 4.82% | 1 |
| Before, seed 1 | 28.6% | 3.00% | 0.55 |
| Now, seed 1 | 26.9% | 2.17% | 0.45 |
| **Now, three seeds** | 27.3% | 2.29% | **0.475**, with 3% more fetches |

Against each scenario's best baseline it is 0.50, with seed 1. `shared-lru` was run again for all thirty, and the other two baselines for eleven. 5005 is still far worse than `shared-lru` (0.63% against 0.01%), and four are
over 20% worse than in 0.4.0: 5009, 5029, 5035 (1.3 times) and 5046 (2.9 times).

These are from the build before `24a9e34`, with seed 1:

| | before | now |
| --- | --- | --- |
| 48 unpooled, ratio to `shared-lru`; how many over 20% worse | 0.81; 2 | 0.74; none |
| `stale-policy`, unpooled | 18% / 2.1% | 15.8% / 1.7% |
| `blind-lost`, `blind-late`, `blind-quarter`: windows over | 4.2%, 5.8%, 18.3% | 0, 3.3%, 10.8% |
| `wasted-moves` | 10.8% | **16.7%** |
| `harmful-moves`, `crowded`, `rolling` | none | none |
| `zone-loss`, `deploys` | none; 1 window in three seeds | **1 window each** |

A model of `stale-policy` with a cache that knows each key's popularity has no excess if the backend holds a fifth of the memory beforehand, and one bad window with a sixth. So its target is not proved out of reach.
