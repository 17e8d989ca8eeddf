# Runs of 0.4.0 in virtual time

These figures come from [`simulate`](../docs/simulate.md), so they do not depend on the hardware. [Real processes](runs-on-one-machine.md)
have their own page. A cell gives *windows over goal / slow pages / p99 in ms*, as a mean over seeds 1 to 3; a number in
brackets says that fewer seeds were run. No run broke a promise.

These are from `f72281b`, which is 0.4.0: `tail-blame` on `larkspur`, `crowded`, and unpooled on the other two; the prefetching baseline on `larkspur`; and the unseen scenarios.
The other runs are from commits of 0.3.0, `640d217` to `e1e7acc`. Seed 1 was repeated at `f72281b` for Caffeine and LRU `static` on `larkspur`, for LRU `robinhood` on all three,
and for `robinhood` on `crowded`. The last moved in the third digit, and the rest scored as before.

## Targets

| target | result |
| --- | --- |
| Pool off, `larkspur`: at most 2% of windows over the goal, and if possible 0.3% | met: 0 of 1,080 windows |
| At most half the slow pages of the best of Caffeine and the LRU baselines, and no more windows | met: 0.004 on `larkspur`, 0.28 on `larkspur-quick`, 0.46 on `long-spells` |
| Half the slow pages of the best baseline with our store and refresh, on `larkspur` | met: 0.12 of `shared-lru` with prefetching, and 0.05 of it without |
| The same, in the median of 30 hard [unseen scenarios](#unseen-scenarios) | **missed**: 0.98, over the 39 hard ones of 48. An allocator that is told the future reaches 0.95, and a 16 GB cache 0.66. |
| Never over 20% worse than the best baseline | **missed** in 1 of those 48, by 61% |
| In calm traffic, a p99 within 10% of the best | met: [the lowest](#calm-traffic) of five |
| Pool on, `larkspur`: at most 0.3% of windows, a tenth of the slow pages and half the p99 of the best unpooled baseline | met: 0 of 1,080 windows, under a thousandth of the slow pages, and 0.16 of the p99 |
| Pool on, `crowded`: at most 1% of windows, and a tenth of the slow pages of pooled `robinhood` and `static` | met: 0%, and 0.006 of the slow pages of `robinhood` |
| `simulate` and `bench` agree on `larkspur-quick` | met: see [real processes](runs-on-one-machine.md) |
| `larkspur` simulates in 15 minutes and 24 GB | met with the pool off, on 8 threads. **Missed** with it on, and with Caffeine: see [below](#cost-of-a-run). |

## Allocation alone

```sh
./tailblame compare scenarios/larkspur.yaml scenarios/larkspur-quick.yaml scenarios/long-spells.yaml --flags '--pool off' \
  --policies tail-blame,shared-lru,robinhood,static,caffeine,shared-lru+lru,robinhood+lru,static+lru \
  --also 'prefetch=--policy shared-lru --prefetch on'
```

| policy | `larkspur` (true size) | `larkspur-quick` | `long-spells` |
| --- | --- | --- | --- |
| **`tail-blame`** | 0% / 0.0275% / 66.8 | 0% / 0.0321% / 72.1 | 0% / 0.00569% / 38.2 |
| `shared-lru`, our store, prefetching | 0.463% / 0.227% / 72.6 | 0% / 0.0647% / 83.2 | 0% / 0.0541% / 76.6 |
| `shared-lru`, our store | 2.13% / 0.525% / 114 | 0% / 0.0629% / 83.2 | 0% / 0.0532% / 76.4 |
| `robinhood`, our store | 11.4% / 1.37% / 305 (1) | 0% / 0.0833% / 89.5 | 0% / 0.00723% / 40 |
| `static`, our store | 10% / 2.01% / 500 (1) | 16.2% / 4.29% / 500 | 0% / 0.175% / 105 |
| `caffeine` | 12.5% / 6.79% / 500 | 16.7% / 6.8% / 500 | 0% / 0.0639% / 80.6 |
| `shared-lru`, LRU | 21.9% / 10.8% / 500 | 28.7% / 14% / 500 | 0% / 0.139% / 99.2 |
| `robinhood`, LRU | 28.7% / 13.1% / 500 | 0% / 0.113% / 95.8 | 0% / 0.0124% / 47.5 |
| `static`, LRU | 16.2% / 10.2% / 500 | 20.8% / 15.9% / 500 | 42.4% / 19.1% / 500 |
| `turnover_s` under `tail-blame` | 983 | 108 | 73 |

"Our store" comes with refresh and fetch budgets. Only `tail-blame` prefetches by itself, so `--prefetch on` gives that to a baseline.

At true size, most of the gain over the published baselines comes from the store, refresh, budgets and prefetching, and not from moving space.
One shared cache with all four has nearly the p99 of `tail-blame`, and eight times its slow pages. That ratio is loose: two spells that are within a few
percent of a backend's ceiling decide a run, and the rule for when to prefetch was [chosen with this scenario in view](refetch.md#when-to-start-and-when-to-stop).

| `larkspur` | slow pages in seeds 1, 2 and 3 | backend fetches a lookup |
| --- | --- | --- |
| `tail-blame` | 0.027%, 0.028%, 0.027% | 18.7% |
| `shared-lru`, prefetching | 0.24%, 0.30%, 0.15% | 19% |
| `shared-lru` | 0.56%, 0.58%, 0.43% | 18.1% |

So prefetching for every backend costs 5% more fetches in all. They fall on the backends that have many writes.

Scores leave out the warm-up. Unpooled `larkspur` needs it: while the caches are cold, 18 to 20 windows are over the goal even under `tail-blame`.

### Five servers

`--servers 5` keeps the turnover of `larkspur` at an eighth of the cost. Backends then have fewer workers, and queue worse.

| `./tailblame simulate scenarios/larkspur.yaml --servers 5 --pool off`, and | scores | miss ratio |
| --- | --- | --- |
| nothing more | 0% / 0.0284% / 71.6 | 18.7% |
| `--prefetch off` | 1.67% / 0.392% / 106 (1) | 18.3% |
| `--policy shared-lru` | 1.94% / 0.437% / 110 (1) | 18.1% |
| `--policy shared-lru --prefetch on` | 0.556% / 0.0789% / 75.5 | 19% |
| the same with `--cache 1000GB` | 0% / 0.0123% / 58.8 (1) | 17% |
| `--policy robinhood`, as published | 9.44% / 1.06% / 156 (1) | 20.8% |
| `--policy robinhood --tax 0.01 --tax-period 30s` | 3.33% / 0.784% / 131 (1) | 19.1% |
| `--policy robinhood --tax 0.002 --tax-period 5s` | 3.33% / 0.769% / 129 (1) | 19% |
| `--policy static --shares` with what `./tailblame hindsight` prints for 40 servers | 6.94% / 1.07% / 156 (1) | 20.1% |

With no prefetching for either, `tail-blame` and one shared cache are about level. RobinHood's two slower settings are the best of
[nine](baselines.md#robinhoods-settings).

### Calm traffic

This is `larkspur` less its `events`, with `--servers 5 --duration 10m --pool off --seed 1`, which ends before the peak. Every policy has our store.

| | `tail-blame` | `robinhood` | `shared-lru` | `shared-lru`, prefetching | `static` |
| --- | --- | --- | --- | --- | --- |
| p99 in ms | 25.3 | 26 | 27.1 | 27 | 32.6 |
| miss ratio | 20.6% | 21.1% | 19.3% | 20.5% | 21.6% |

## Unseen scenarios

```sh
./tailblame generate unseen --from 90000 --count 48
./tailblame compare unseen/*.yaml --flags '--pool off' --also 'prefetch=--policy shared-lru --prefetch on' \
  --also 'unlimited=--policy shared-lru --prefetch on --cache 16GB'
```

Nothing was tuned on these, and every policy has our store. Leave out the `unlimited` column to get the ratios in the targets.
In 39 of the 48, every baseline misses at least 5% of windows. The table is over those. A ratio is a policy's slow pages over those of the best baseline in that scenario.

| policy | windows over goal | slow pages | miss ratio | median ratio | geometric mean | scenarios with a ratio under 0.5 |
| --- | --- | --- | --- | --- | --- | --- |
| **`tail-blame`** | 28% | 5.43% | 21.1% | 0.98 | 0.79 | 4 |
| `shared-lru`, prefetching | 33.2% | 6.23% | 20.4% | 1.01 | 1.08 | |
| `shared-lru` | 32.9% | 6.23% | 20.3% | 1.01 | 1.09 | |
| `robinhood` | 36.2% | 7.18% | 23.4% | 1.09 | 1.41 | |
| `static` | 42.5% | 10.9% | 24.3% | 1.29 | 2.01 | |
| limit: told the future | 26.2% | 4.83% | 23.7% | 0.95 | 0.64 | 8 |
| limit: 16 GB, shared, prefetching (1) | 21.8% | 4.06% | 16.1% | 0.66 | 0.40 | 13 |

A median of 0.5 is out of reach here, since most of these scenarios are hard for reasons that space cannot cure. Two limits show that.
One is [an allocator that is told](foresight.md) each backend's workers and every event to come; it is in `6b5da90`. The other is a cache many times larger.
In the 8 scenarios where foresight halves the slow pages, the median of `tail-blame` is 0.49.

Giving space to one backend is a bet against the others, and a first slowdown or surge can lose it. `tail-blame` is over 20% worse than the best baseline in one of the 48.
In `generated-90025` it has 2.08% against 1.29% for `shared-lru`: it favours the first backend to slow down, and a donor then slows elevenfold.
By the same test `shared-lru` fails in 5 and `robinhood` in 21; only foresight never does. The worst loss known is outside this set, in `generated-80046`:
2.85% against 0.152%, where a donor's own surge falls on the fleet's peak.

## Allocation and pooling

Add `--pool on` or `--pool off` to `./tailblame simulate SCENARIO --policy NAME`. Code takes no time here, so pooling's cost in
CPU shows only [on real processes](runs-on-one-machine.md).

| scenario | policy | pool | scores | p50 ms | miss ratio | peer bytes a lookup | turnover s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larkspur` | `static` | off | 10% / 2.01% / 500 (1) | 13.2 | 20.4% | 0 | 761 |
| `larkspur` | `tail-blame` | off | 0% / 0.0275% / 66.8 | 9.89 | 18.7% | 0 | 983 |
| `larkspur` | `static` | on | 0% / 0.000067% / 12.1 (1) | 4.76 | 4.67% | 8,948 | 3,612 |
| `larkspur` | `tail-blame` | on | 0% / 0.000073% / 11.3 | 3.98 | 2.84% | 7,694 | 7,225 |
| `larkspur-quick` | `static` | off | 16.2% / 4.29% / 500 | 15.8 | 23.7% | 0 | 80 |
| `larkspur-quick` | `tail-blame` | off | 0% / 0.0321% / 72.1 | 10.4 | 22.4% | 0 | 108 |
| `larkspur-quick` | `static` | on | 0% / 0.00058% / 14.1 | 4.91 | 5.21% | 696 | 401 |
| `larkspur-quick` | `tail-blame` | on | 0% / 0.00058% / 13.4 | 4.3 | 3.53% | 566 | 695 |
| `crowded` | `static` | on | 16.7% / 9.37% / 500 | 14.8 | 15.6% | 1,026 | 11 |
| `crowded` | `robinhood` | on | 12% / 2.46% / 500 | 11.7 | 15.4% | 1,010 | 13 |
| `crowded` | `tail-blame` | on | 0% / 0.0159% / 58.9 | 9.66 | 14.6% | 1,296 | 15 |

Pooling does more than any split wherever the fleet's memory can hold the working set. Where it cannot, as in `crowded`, the
allocator decides the result. Pooled `larkspur` under `tail-blame` has a turnover longer than the run, so its caches are still filling.

## Cost of a run

`./tailblame simulate scenarios/larkspur.yaml` makes 1.5 billion lookups. These times are from a 32-core AMD EPYC virtual machine with
JDK 17, at `f72281b` unless marked. Its other cores were mostly idle for the first row, and busy for the rest.

| run | threads | time | peak memory |
| --- | --- | --- | --- |
| `--pool off` | 8 | 10 min 6 s | 11.4 GB |
| `--pool off` | 3 | 22 min | 11.4 GB |
| pool on | 4 | 35 min | 10.1 GB |
| pool on, 0.3.0 | 8 | 20 min | 10.1 GB |
| Caffeine, 0.3.0 | 4 | 24 min | 24 GB, of which 22 GB was heap set aside at the start |

Pooled servers must move together a hop at a time, so [a step's pages start together](simulator.md#fourth-design-a-steps-pages-start-together) to keep threads busy.

## The last runs before 0.7.0

A score here is *% of windows over / % slow pages / % miss ratio*, with seed 1 unless it says otherwise. No run had a violation.
Unmarked runs are of 707fb317 or later. † marks 627b9157, and ‡ marks d49c0a1a with the shadow cache's and the refetches' mends and a trial rule for budgets. Those two mends were not confirmed on real processes by themselves.

| `--zones 3` | ours | the ideal's miss ratio | `shared-lru` ‡ | `robinhood` ‡ |
| --- | --- | --- | --- | --- |
| Black Friday, seeds 1 to 3 | 0 / 0.005-0.006 / 6.87-6.88 | 6.60 | 11.7 / 0.51 / 6.08 | 21.7 / 2.05 / 7.48 |
| The lean sale, seeds 1 to 3 | 0 / 0 / 6.10-6.11 | 5.35 | 0 / 0 / 6.00 | 0 / 0 / 7.01 |
| The lean repricing, seeds 1 to 3 | 0 / 0 / 8.25-8.27 | 7.45 | 0 / 0 / 7.96 | 0 / 0 / 9.11 |
| Few feeds, seeds 1 to 3 | 0 / 0.054-0.071 / 15.07-15.09 | 15.06 | 0 / 0.053 / 15.08 | 0 / 0.072 / 15.28 |
| 200 servers, seeds 1 to 3 | 0 / 0.002-0.007 / 1.09-1.10 | 1.03 | 0 / 0.007 / 1.08 | 0 / 0.006 / 1.24 |

The baselines ran with seed 1 only. On the lean workloads, one shared cache on the same servers does as well, with slightly fewer fetches.

| scenario | ours | 0.6.0 |
| --- | --- | --- |
| `deploys` | 0 / 0 / 5.31 | 1.2 / 0.056 / 5.35 |
| `rolling` | 0 / 0.0027 / 5.70 | 0 / 0.0027 / 5.70 |
| `zone-loss` | 0 / 0.001 / 5.64 | 2.8 / 0.088 / 5.66 |
| `crowded` † | 0 / 0.027 / 15.7 | 0 / 0.067 / 16.2 |
| `larkspur-quick --pool off` † | 0 / 0.033 / 21.1 | 0 / 0.037 / 22.6 |
| `larkspur --servers 10` ‡ | 0 / 0.0004 / 8.14 | 0 / 0.0007 / 7.77 |

`larkspur` was not run with its forty servers. `larkspur-quick` in three zones, with one lost for 30 s at the peak, had no window over, and sent 124 B a lookup across zones †.
With `feed: values`, the rewritten backends of the sale and the repricing got 0.08 to 0.24 of their fetches.
