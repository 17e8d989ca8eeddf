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

When refetching landed, it helped those baselines too, and their true-size runs were suddenly out of date. Only the best
of them could be run again in time, so the results page marks the rest. That run changed the verdict: one shared cache
went on down to 1.19%, so `tail-blame`'s 1.03% is 0.86 of it, where the stale figure had said 0.40.

## The best fixed split

Searching by simulation was out of reach at 15 minutes a point. Without pooling, backends interact only by slowing the same
page, so the search is a knapsack over one cost curve for each backend. The curves are not convex, since a backend is
either overloaded or not, so it is dynamic programming and not a greedy walk. Miss curves are measured on the real store
rather than derived, because at true size they depend on how far the cache has filled. With 9 measured sizes, the shares of
the four largest backends all stuck at one of them (0.17), so it now measures 15.

On `larkspur-quick` that split did a little better than `tail-blame` (0.035% slow pages against 0.037%). So what
`tail-blame` earns there is finding the split without hindsight, and not moving faster than a fixed one.

## Generated scenarios say less than I hoped

The generator overloads backends without asking whether space could save them. In most of its hard scenarios it cannot: a
16 GB cache leaves 94% of the slow pages in the median. So the median ratio of any allocator is pinned near 1, and the gain
shows in the mean and in the minority of scenarios where space matters. A generator that kept only curable overloads would give
a far better headline. Changing it after seeing held-out results would have been fitting the test, so it stands.

## Caffeine is not reproducible

Its admission rule lets in 1 of 128 rejected warm candidates, by `ThreadLocalRandom`, which cannot be seeded without reaching
into the JDK. It is left as it ships. Three seeds of `larkspur-quick` gave 6.7% to 7.0% slow pages.
