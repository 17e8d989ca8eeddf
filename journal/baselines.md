# Keeping the baselines honest

## The problem

A weak rival makes any allocator look good. Before any code existed, a separate rough model (LRU, one seed, perfect
reports, no engine) had scored the baselines. If the simulator did not land near it, one of the two was wrong.

## The check

*Windows over goal / slow pages / p99 in ms*, pool off. The simulator's figures are means of 3 seeds with `--eviction lru`,
at commit edb29e1.

| | | rough model | simulator |
| --- | --- | --- | --- |
| `larkspur` | turnover | 707 s | 710 s |
| | `static` | 18 / 10 / 500 | 15.7 / 10.2 / 500 |
| | `shared-lru` | 25 / 11 / 500 | 22.1 / 10.8 / 500 |
| | `robinhood` | 31 / 15 / 500 | 28.1 / 12.8 / 500 |
| `larkspur-quick` | turnover | 71 s | 74 s |
| | `static` | 21 / 16 / 500 | 19.4 / 15.9 / 500 |
| | `shared-lru` | 36 / 15 / 500 | 28.7 / 14.0 / 500 |
| | `robinhood` | 0 / 0.11 / 96 | 0 / 0.114 / 96 |
| `long-spells` | turnover | 50 s | 52 s |
| | `static` | 44 / 21 / 500 | 42.2 / 18.9 / 500 |
| | `shared-lru` | 0 / 0.15 / 100 | 0 / 0.137 / 99 |
| | `robinhood` | 0 / 0.012 / 48 | 0 / 0.0114 / 47 |

Slow pages agree within 15%. The simulator's baselines miss 2 to 3 points fewer windows, and 7 fewer in one cell, so
they err on the strong side. The likely cause is that the engine fetches a little less: it coalesces misses, and may
serve a changed entry for what is left of its lease. That would also give the slightly longer turnovers. A window on the
shoulder of an overload flips on a few percent of load while holding few slow pages, which fits windows moving more than
pages. I did not isolate the cause by experiment. `crowded` was run only with our store, so it is not in this check.

## Choices that favour the rivals

- **LRU and Caffeine pay nothing for keys, index or headers.** Our store pays 30 to 40 bytes an entry, which is over half
  as much again on the 64-byte values of `larkspur-quick`.
- **Every rival runs inside the same engine**, with its coalescing and leases. Only the store or the policy differs.
- **The baselines are also given our store and refresh.** This mattered most. One shared cache went from 10.8% slow pages
  on `larkspur` to 2.5%, and became the rival to beat. I had expected that to be RobinHood. Against LRU alone, the
  allocator would have been credited with the store's gain.
- **They get fetch budgets, and one of them gets prefetching**, for the same reason.

## Each new trick moved the rival too

Three times a change meant for `tail-blame` turned out to help any policy. Each time the verdict drawn from the old baseline
figures was far too kind. This is `larkspur` at true size, pool off, as *windows over goal / slow pages*, with our store.

| after | `tail-blame` | one shared cache | `robinhood` | `static` |
| --- | --- | --- | --- | --- |
| the store and refresh | | 2.5% slow pages | 14.4% / 6.18% | 11.1% / 6.62% |
| refetching in idle time (`1f55c66`) | 1.67% / 1.03% | 2.22% / 1.19% | | |
| fetch budgets and prefetching (`883c062`) | 0.37% / 0.144% | 2.22% / 0.557% | | |

`tail-blame` has three seeds here, and the shared cache one. In the second row the ratio is 0.86, where the stale figure had said 0.40.
In the third it is 0.26, which would meet the target of a half. But only `tail-blame` asked for prefetching. So we added
`--prefetch`, which rewrites each policy as a simulated server applies it, and leaves the product alone. A shared cache with it is now the
baseline to beat, and the [results](simulated-runs.md) use it. It doubled the ratio.

Other figures from `1f55c66` and `4fdc8fe`, before fetch budgets, prefetching and live costs:

| run | `tail-blame` | best baseline with our store |
| --- | --- | --- |
| `larkspur --servers 5`, one seed | 2.5% / 1.37% | 2.22% / 1.13%, shared; 1.67% / 1.05%, split in hindsight |
| The 31 hard scenarios of 40 generated from seed 50000, mean | 28.6% / 8.39% | 33.3% / 11.1%, shared; 24.8% / 7.03% with 16 GB |
| `larkspur-quick` | 0% / 0.0368% | 0% / 0.0643%, shared; 0% / 0.0345%, split in hindsight |

Those 40 scenarios were later used to check the simulator and fetch budgets, so the results now use a fresh set.

## RobinHood's settings

Before refetching, on `larkspur --servers 5` with our store and one seed, it did better the more slowly it moved. The results page
tries the best of these again.

| tax | every 1 s | every 5 s | every 30 s |
| --- | --- | --- | --- |
| 0.05% | | 5.83% / 3.59% | |
| 0.2% | 12.5% / 5.51% | 4.17% / 2.95% | |
| 0.5% | | 10% / 4.12% | |
| 1% | 9.44% / 4.28% | 7.78% / 3.84% (published) | 4.44% / 2.78% |
| 3% | | 12.8% / 6.04% | |

## The best fixed split

Searching by simulation was out of reach at 15 minutes a point. Without pooling, backends interact only by slowing the same
page, so the search is a knapsack over one cost curve for each backend. The curves are not convex, since a backend is
either overloaded or not, so it is dynamic programming and not a greedy walk. Miss curves are measured on the real store
rather than derived, because at true size they depend on how far the cache has filled. With 9 measured sizes, the shares of
the four largest backends all stuck at one of them (0.17), so it now measures 15.

On `larkspur-quick`, at `4fdc8fe`, that split did a little better than `tail-blame`. So what
`tail-blame` earns there is finding the split without hindsight, and not moving faster than a fixed one.

## Generated scenarios say less than I hoped

The generator overloads backends without asking whether space could save them. In most of its hard scenarios it cannot: in the
first held-out set, a 16 GB cache left 94% of the slow pages in the median. So the median ratio of any allocator is pinned near 1, and the gain
shows in the mean and in the minority of scenarios where space matters. A generator that kept only curable overloads would give
a far better headline. Changing it after seeing held-out results would have been fitting the test, so it stands.

Sets of 40 or so also differ a good deal, so one of them says little about a change to the allocator.

| seeds from | release | hard | median against the best baseline | the same for a 16 GB cache | over 20% worse |
| --- | --- | --- | --- | --- | --- |
| 60000 | 0.2.0 | 29 of 40 | 1.00 | 0.98 | 2 at one seed, none over three |
| 80000 | 0.3.0 | 41 of 48 | 0.94 | 0.40 | 4, and all over three |

The second set is easier to cure, so its better median is not the allocator's doing: on the first, 0.3.0 still gives 1.00. It also takes away an excuse.
A far larger cache does reach a half there, and we do not know how much of that gap a perfect split could close.

We read the traces of its two worst losses, and changed nothing, so that the set stays unseen. In 80046 a backend at a third of its true ceiling, which had
never queued, was squeezed from 14% of the cache to 9% as the fleet's peak began. Its own surge then came on top, and one shared cache, which gave it 33%,
stayed just under the ceiling. `Harm` takes future traffic as the larger of the present and a surge on the usual, and never their product. That is the
first thing to try. In 80010 two backends of about 1 MB each gave up rare keys that 38 servers then took minutes to see again.

## 0.2.0 against 0.3.0

`larkspur` at true size, pool off, three seeds, as *windows over goal / slow pages*. The change between them is [when prefetching starts](refetch.md#when-to-start-and-when-to-stop).

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `tail-blame` | 0.28% / 0.129% | 0% / 0.028% |
| one shared cache, prefetching | 0.65% / 0.252% | 0.46% / 0.214% |
| `tail-blame` on `long-spells` | 0% / 0.0048% | 0% / 0.0056% |
| `tail-blame` on the blind scenarios, everything heard | 1.7 to 3.3% of windows | 2.5 to 5.0% |

The last two got worse, and we did not find which change did it. Running every baseline again, and not carrying old figures forward, is also how we found that
[seeding had weakened Caffeine](simulator.md#seeding-caffeine).
