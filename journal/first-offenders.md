# Beating one shared cache when the culprit is new

## The problem

When each slowdown is its backend's first, and ends before the cache can refill, 0.6.0's allocator could do worse than none. In `first-offenders`,
unpooled, it had 1.41% slow pages against 0.41% for `shared-lru`. It gave one cost to all backends that had never been slow. So a 2 ms backend kept
space that a 25 ms one needed, and two small backends began their spells at twice the load that a shared cache gave them.
`quick-offender` is the counter-case, in which the 2 ms backend is the one that slows.

## How it was measured

`generate` gained `--one-off` and `--lean`. With `--pooled` those make eight families. The *tuning set* is 32 scenarios from seeds 200000 on, picked from 96 because
the policies differ in them, and the two above with three seeds each. Its ratios flatter every row. The *unseen set* is five of each family, from seeds 300000, 300100
and so on to 300700. Nobody looked at it until the design was fixed. All is in virtual time, with one seed. A ratio is a geometric mean of slow pages, with 0.005% added to each side.
Differences under about 5% are noise.

## Measuring one shared cache

We compared each estimate with a run of `shared-lru`, over the second half of the run, for backends with over 15 fetches a second. The caches are tiny, mostly 16 to 50 MB.

| estimate | mean error | within 10% |
| --- | --- | --- |
| The real fetches, for scale | 35% | 28 of 73 |
| Selling the cache along the miss curves | 15% | 41 of 73 |
| The same, with key samples that remember up to 32 times as long | 18% | 39 of 73 |
| **A sampled shadow store**, unpooled; pooled | 8%; 13% | 66 of 98; 37 of 62 |
| The shadow on eight of its worst scenarios, unpooled; pooled | 16%; 24% | 8 of 17; 5 of 18 |
| There, with its learning scaled to its size | 20%; 23% | 9 of 17; 4 of 18 |
| There, with every key sampled | 3%; 11% | 16 of 17; 12 of 18 |

The aim was 10% for every backend, and we missed it. The busy donor of `first-offenders` is right to 0.3% (2,779 against 2,771, while it really fetches 3,643).
The misses are mostly backends whose keys nearly fit, where a little space halves the fetches; the worst was 2.5 times too high. Pooled, the shadow also
sees the real fleet's spares and copies, and not those that a shared cache would have made. We have not measured it at 32 GB.

The shadow adds this to a hit. We timed `PageTrace.lookup` on Zipf keys with and without it, alternately, nine times, in thread time on a busy machine.

| capacity, value | without, ns | with, ns |
| --- | --- | --- |
| 32 GB, 20 KB | 13.9 (13.6–17.5) | 15.3 (13.2–19.1) |
| 1 GB, 200 B | 10.9 (10.1–14.3) | 12.8 (11.6–15.4) |
| 256 MB, 2 KB | 26.5 (25.3–28.1) | 29.9 (29.4–33.4) |
| 16 MB, 2 KB | 26.1 (23.8–30.6) | 67.3 (50.7–78.7) |

## The options

All on 0.6.0's code. Each bold row is built on the bold row before it, and each other row on the bold row above it. *x* is a backend's fetches over the shadow's.
The variants are in the history of `journal/first-offenders.patch`.

| | ratio to 0.6.0 | over 1.2 times `shared-lru`, of 38 | `first-offenders`, slow pages, % |
| --- | --- | --- | --- |
| `shared-lru` | 2.70 | | 0.40–0.43 |
| **0.6.0** | 1 | 12 | 1.36–1.50 |
| **Each backend keeps its own cost, and ceilings are guessed from the shadow** | 0.74 | 6 | 0.20–0.32 |
| Costs times *x* to a power of up to 4 | 0.75 | 4 | 0.18–0.22 |
| A smooth penalty on log *x*, with three constants | 0.76 | 6 | 0.18–0.19 |
| Warier guesses at ceilings | 0.80 | 7 | 0.31–0.72 |
| **No spares on borrowed space, and Laplace's rule after a first spell** | 0.63 | 6 | 0.32–0.53 |
| A calm record counts only up to *x* = 1.25, not 1.5 | 0.66 | 4 | 0.23–0.46 |
| The same, with no margin on the miss curve | 0.64 | 4 | 0.20–0.23 |
| **Insurance: P(spell) × (1 − 1/*x*)** | 0.58 | 5 | 0.16–0.17 |
| Never trusting a guessed ceiling under *x* = 1.5 | 0.68 | 5 | |
| **Fetches under 1% of pages are free**, and a longer memory for the shadow | 0.60 | 5 | 0.17–0.20 |
| **Insurance lapses during a spell** | 0.62 | 6 | 0.17–0.18 |

The row on spares also brought the [check for our own delay](bugs/ceilings-from-our-own-delay.md). Its gain is all in pooled scenarios (0.86 to 0.62, against 0.63 to 0.64 unpooled), so it is
the spares'. Laplace's rule was not run alone.

**Insurance has no constant to tune.** A spell overloads a backend if it is worse than ceiling / fetches. If a spell twice as bad is half as likely, then 1 − 1/*x* of the
overloads are owed to the allocator, wherever the ceiling is. For each fetch that is dear at a backend with few fetches, and cheap at a busy one, which is the difference between the donors of `first-offenders`.

**Spares were a surprise.** A dear backend that held all its keys had no capacity misses, so it gained spare homes, and kept those at the same high cost. One took 42% of the cache
where 14% held its keys. A peer's hit that the shadow misses now counts as a capacity miss.

**The lapse** gains nothing on the tuning set, and its worst loss there is 4.7 times `shared-lru`, against 2.5. We took it because insured donors starve a backend that is slow now: `blind-late` had 0.85% slow
pages without it and 0.085% with it, against 0.66% in 0.6.0. With it, `blind-quarter` has 1.9% (0.6.0: 3.2%), `stale-policy` 2.2% (2.1%) and `wasted-moves` 0.68% (0.67%), though with 19% of windows over (14%).

## The result

Both allocators here run with late refresh. `shared-lru` is 0.6.0's.

| windows over / slow pages, % | `shared-lru` | 0.6.0's allocator | now |
| --- | --- | --- | --- |
| `first-offenders`, seed 1 | 22 / 0.41 | 25 / 1.10 | **5.6** / 0.195 |
| seed 2 | 19 / 0.40 | 33 / 1.46 | 0 / 0.159 |
| seed 3 | 22 / 0.43 | 31 / 1.41 | 2.8 / 0.176 |
| `quick-offender`, the worst of three seeds | 0 / 0.001 | 0 / 0.001 | 0 / 0.001 |
| The unseen 40, mean | 19.5 / 3.55 | 13.2 / 2.15 | 13.2 / 2.12 |
| their ratio | 2.02 | 1 | 0.89 |

On the unseen set the gain is modest: 0.80 pooled, much of that from one scenario, and 0.99 unpooled, with 1% fewer fetches. Most generated spells overload a backend whatever it holds.
Two are over 1.2 times `shared-lru`, both with next to no slow pages: `pooled-300104` (0.003% against 0.001%) and `lean-300204` (0.014% against 0.011%).
Without the 0.005%, so is `one-off-lean-300604` (0.010% against 0.008%).

With seed 1, no window is over the goal in `zone-loss` (0.001% slow pages), `rolling` (0.003%) or unpooled `larkspur-quick` (0.034%).

The price is that one spell may no longer buy a backend lasting headroom. In the toy fleet it takes two, so `holdsHeadroomForAPastOffender` is now expected to fail.

## On real processes

`bench scenarios/first-offenders.yaml --pool off` gave 2.8% of windows over and 0.18% slow pages, against 19.4% and 0.39% with `--policy shared-lru`. That is one run each, side by side on four busy cores.

## Still open

Simulated `deploys`, seed 1, has 0.15% slow pages (0.25% before fleet homes), in its network split. 0.6.0 had 0.056%, and late refresh alone had none. We guessed that the rule on spares
was the cause. It is not: with the rule off the figure is also 0.15%. Applying the rule only while the real store misses 10% more than the shadow did no better there, and had 3.2 times
the slow pages on four pooled scenarios, though on a later build. The new costs, the store's saturated keys and chance remain as suspects.

A trace has since found the backend. Just before the split, `content` holds 7.7% of memory, where 0.6.0 gave it 10.2%. So each half of the cell has fewer of its keys, and it gets 942 fetches a second against 655.
That is 106% of its workers against 75%. The other overloaded backend, `questions`, is alike in both. The peers are not the cause: with [the list of places](miss-path.md) the run has 0.19% slow pages.
Why `content` holds less was not found. Nor is 0.6.0 always better: with the split at 250 s and no deploys, its three windows have 27, 6.7 and 2.6% slow pages, against 20, 4.1 and 0.1%.

## A second pass

This pass [mended the shadow cache](shadow-cache.md), and changed one thing in the allocator.

### A queue in a slowdown

A backend that queued in a slowdown had its usual load taken as its measured ceiling. It then seemed to be near overload even when well. In the toy fleet, one spell of 5 s left it with 75% of the cache,
and the next offender got no more than an equal share. Now, if a backend served far less in its queues than it had proved, that ceiling counts only for slowdowns.

| windows over / slow pages, %, seed 1 | without | with |
| --- | --- | --- |
| `pooled-lean-400300`, where we found it | 29.2 / 8.6 | 27.1 / 3.6 |
| `pooled-one-off-lean-400703` | 16.7 / 1.07 | 12.5 / 0.97 |
| `pooled-400101` | 18.8 / 3.27 | 18.8 / 3.52 |
| Fifteen other generated scenarios | | the same windows, and slow pages within 2% |
| `stale-policy`, unpooled | 12.5 / 2.24 | 14.2 / 2.24 |
| `wasted-moves`, unpooled | 21.7 / 0.69 | 24.2 / 0.68 |
| `demo` | 17.6 / 0.36 | 11.8 / 0.32 |

So it removes one bad case, and is otherwise level.

### Forty new scenarios

These are five of each family, from seeds 500000, 500100 and so on to 500700. Their scores were not read until the code was fixed. 0.6.0's allocator ran with today's servers and fetch budgets.

| | `shared-lru` | 0.6.0's allocator | now |
| --- | --- | --- | --- |
| Mean windows over / slow pages, % | 20.1 / 4.24 | 11.8 / 3.05 | 11.3 / 2.99 |
| Ratio | 1.96 | 1 | 0.92 |
| Pooled; unpooled | 2.42; 1.58 | 1 | 0.98; 0.85 |

Two are over 1.2 times `shared-lru`: `lean-500201` (0.34% against 0.27%) and `one-off-500401` (0.0015% against 0.0003%). Two more are at 1.197 times: `one-off-500402` and `pooled-one-off-500504`.

### `first-offenders` is at the edge

Seeds 1 to 3 have 5.6, 2.8 and 2.8% of windows over, so **the aim of 3% is missed**. Slow pages are 0.17% in each, against 0.39 to 0.43% for `shared-lru`. Over twelve seeds, 1.9% of windows are over.

A window breaks at about 45 slow pages, and the worst windows expect about 40. Most are in the second spell. After the first spell, Laplace's rule makes `fares` twice as likely as `itineraries` to be next,
so `itineraries` falls from 26 to 18% of the cache. Changing that would only fit the prior to this scenario.

On real processes, seed 1 gave 2.8% of windows over and 0.195% slow pages, against 19.4% and 0.39% for `shared-lru`. That is one run each, side by side on four busy cores. The `shared-lru` run had two late replies.

### `deploys` has become worse

With seed 1 it now has three windows over and 0.75% slow pages, against one and 0.056% in 0.6.0. By the time of the split, `reviews` and `also-bought` hold about half the space that 0.6.0 gave them,
although their fetches are as few. So they lack spares, and the split takes them to twice their workers. `content` holds 5.8% of memory against 10.2%.

We guessed that the cause was their cost, since a backend that seldom misses pays no insurance. So we put a floor under each pooled backend's cost, in proportion to its hits over its fetches.
The commit "Give the spares of a backend that seldom misses a cost" has it.

| the floor, as a part of the insurance | `deploys`, slow pages | misses in a lean sale: one cell; three zones |
| --- | --- | --- |
| **None** | 0.75% | 5.93%; 6.10% |
| 1/16 | not run | 6.07%; not run |
| 1/8 | 0.60% | 6.17%; 6.26% |
| 1 | not run | not run; 6.47% |

That guess was mostly wrong, and the floor was removed. A last run showed that `reviews` and `also-bought` keep their space without
[the shadow's rule for older entries](shadow-cache.md), so that rule was reverted. The 0.75%, the forty scenarios and the figures of `first-offenders` are from before the revert. `content` still holds too little. A suspect is the rule that counts a shadow's miss against a backend's spares. One sampled miss there weighs as much as 6,400 fetches,
so a backend may stay at one home just when replaced servers need their spares made again.
