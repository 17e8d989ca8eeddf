# Allocation: what a byte is worth

## The problem

RobinHood pays whoever blocks tail pages. At true size it does worse than standing still (29% of windows over the goal against
15% for equal shares, both with LRU), because a 32 GB cache refills in 12 minutes and a spell lasts one. It also pays backends that
space cannot help, and starves the quiet ones until they fall over.

## How it was measured

All runs are in virtual time with our eviction, and unpooled but for `crowded`. Cells are *windows over goal / slow pages*, one seed.

- **Generated:** the mean over `generate` seeds 1 to 32. These are the ones tuned on; `docs/results.md` uses others.
- **Larkspur/5, quick/10, long/4:** the given scenarios with `--servers` 5, 10 and 4. Few workers queue worse, so these run a little worse than full size.
- **Crowded/4:** a quarter of `crowded`'s servers, traffic, keys and writes, with a tenth more than a quarter of the workers.

The given scenarios guided the structure, as told below, so they are no independent test.

## The options

The variants are in commit `00d4184`, behind system properties. The second row from the end is that commit's default.

| | generated | Larkspur/5 | quick/10 | long/4 | crowded/4 |
| --- | --- | --- | --- | --- | --- |
| Blocking counts (RobinHood, 1% a second) | 31.3 / 7.28 | 10.3 / 4.11 | 0 / 0.058 | 0 / 0.0066 | 20.8 / 12.8 |
| Blame × what space can cure | 21.9 / 5.54 | 3.33 / 1.84 | 0 / 0.051 | 0 / 0.0019 | 20.8 / 10.6 |
| + the present slowdown and ceiling | 19.5 / 4.14 | 3.06 / 1.77 | 0 / 0.050 | 0 / 0.0018 | 0 / 0.018 |
| + headroom in advance, with hard limits | 16.2 / 3.53 | 2.78 / 1.63 | 0 / 0.035 | 0 / 0.0041 | 5.56 / 1.48 |
| **+ headroom in advance, with lending** | 15.5 / 3.33 | 2.22 / 1.31 | 0 / 0.040 | 0 / 0.0049 | 0 / 0.019 |
| The same harm as a live cost in one shared cache | 15.6 / 3.45 | 1.67 / 1.06 | 0 / 0.034 | 0 / 0.0005 | not built |

For scale, on the generated ones: equal shares 42.2 / 18.7, RobinHood as published 26.2 / 6.72, one shared cache 18.2 / 3.45, and
a shared cache of 16 GB, which holds nearly everything, 11.5 / 1.89. These four ran with an early form of [refetching](refetch.md);
with the final one the shared cache was 18.6 / 3.41.

**Curable blame** is the largest single step, and is not enough. It lets a quiet backend shrink until it queues. On `crowded` it is no
better than counts.

**Headroom** is worth four points of windows on the generated scenarios. It costs something where spells are long and nothing ever
queues: long/4 is better without it.

**Hard limits** evict before the receiver has anything to put in the space. That fails `crowded`.

**A live cost** was the surprise. The store multiplies each entry's worth by its backend's harm for one more miss, and needs no shares.
We expected it to be unstable. It tied on the generated scenarios and won on all three given ones, probably because the store ranks
keys more finely than a sampled curve can, and each server finds its own split. We kept shares, for reasons that are not about
the score. Floors, ceilings, the limit on a donor's loss, the space for copies and the operator's view all need them, and the
prototype had none of those, nor a wire format. Using the costs only to pick among donors, under the same shares, gave 15.6 / 3.44
on the generated ones and was not run on the rest. That was release 0.1.0.

## Costs within loose bounds

0.2.0 took the loser's idea after all (`7bbd9ae`; `d517d37` has the shares that it replaced). A policy carries a cost and two bounds
for each backend. The least bound holds the floor and the limit on a donor's loss. The most bound holds the ceiling. The share became
a forecast, for the operator. [Fetch budgets](pacing.md) came in the same commit, so these are compared with them off:

| | shares (0.1.0) | costs, `--pacing off` (`883c062`) |
| --- | --- | --- |
| Larkspur/5, seed 1 | 2.5 / 1.37 | 0.56 / 0.099, but with [prefetching](refetch.md#prefetching) too |
| quick, 40 servers, 3 seeds (budgets on) | 0 / 0.037 | 0 / 0.035 |
| `stale-policy`, 3 seeds | 23–25 / 9.0–9.7 | 27–28 / 10.3 |
| `blind-late`, seed 1 against 3 seeds | 5–10 / 1.6–3.1 | 6.7 / 1.8 |
| The blind scenario with everything heard, seed 1 | 0 / 0.06 | 3.3 / 0.66 |

So it is no clean win. On Larkspur/5, with budgets and no prefetching for either, it is level with one shared cache (1.94 / 0.42 against
2.22 / 0.42), where shares had been a fifth worse. It is worse than shares where equal backends take turns. There a slow backend that is far from its ceiling goes on buying space (to 60% of the cache), and the next offender starts from 8%.
It refills at half a percent a second and sits at its ceiling for ten. We saw this in our own scenario and did not tune for it.

Two things had to be added that the prototype lacked:

- **A most bound from the miss curve.** The store counts a key's uses, and cannot tell which were misses all the same. It would pay
  for a costly backend's expired and changed keys.
- **Copies keep to their part.** They could push a backend past its most, and so evict its homes.

The discount on guessed ceilings, below, now stops at 1.5 and not 2, since it starved the next backend to slow down. And the
queues of a cold start no longer count as evidence for those guesses.

## The limit

These figures, and those below, are from 0.1.0. On the 23 generated scenarios where every baseline misses 5% of windows or more, the median of our slow pages over the best
baseline's is 0.98. The aim was 0.5. The 16 GB cache gets 0.81: in most of them, a backend cannot serve even the misses that
no size cures. The geometric mean over all 32 is 0.83, and
one scenario (seed 10) is more than 20% worse than the best baseline. There a second offender needs most of the cache while the
first still holds its headroom.

Larkspur is bound the same way: see [refetching](refetch.md). [Foresight](foresight.md) gives a closer limit.

## Wrong guesses

**A fixed prior on overload.** The first version priced the chance of overload from a wide prior, and lost to RobinHood on long/4
(0.023% against 0.008%). Summed over backends it foresaw overload half of the time, in a fleet that never queued, and that drowned real
slow pages of 0.02%. Scaling it by a tenth changed little (0.018%). A tenfold weight on slow pages did not help, since an overload makes slow pages
too. What worked was to check the forecast: trust is the time seen queueing over the time foreseen. That gave 0.004%.

**Then, trusting a calm record too far.** With trust near zero a merely slow backend takes almost everything, and the next to slow
down starts from too little. On `blind-late` that costs 5 to 10% of windows, against 1.7% with full trust. So the discount stops at a
multiple of an equal share's load:

| multiple | long/4 | generated, and how many are 20% worse | `blind-late` |
| --- | --- | --- | --- |
| 1.15 | 0 / 0.013 | 15.7 / 3.27, none | 7.5 / 2.7 |
| 2 | 0 / 0.004 | 15.9 / 3.36, one | 10 / 3.1 |
| none | 0 / 0.004 | not run | 8.3 / 3.0 |

It did not cure `blind-late`, which remains the price of the discount. We kept 2, as a bound on what a calm week can do to a quiet
backend. That choice was made with long/4 in view.

**Ageing every key sample with the whole cache.** `crowded` failed (11% of windows at full size) when `pricing` slowed down. Its values
are 64 B, so a key used once in five minutes is well worth keeping. But the cache turns over in 10 s, the sample forgot such keys in a
minute, and their misses looked incurable. Samples now age by their own backend's misses. The same change let a queue from a cold
start count as a measured ceiling. Together they gave no window over the goal.

**Telling a queue from a slowdown in one second.** A queue that swings has about the spread of a slowdown. One backend "proved" 7,977
fetches a second when its ceiling was 3,830. Three steady windows were not enough either (7,409 against 2,440). The proof now
creeps up by 10% a window until eight have been steady.

**Shares just ahead of what is held.** We wanted the allocator to pick every donor. But servers fill unevenly, and the busier ones hit
the target and declined entries for a backend that was meant to grow. At 1, 1.5, 2 and 4 times the mean holding, three, one, one and one generated
scenarios were 20% worse than a baseline. At 4 the store picked donors by hit density, and crowded/4 lost a window. It is 1.5.

**Replaying past harm.** A term for the slow pages that a backend really caused, scaled by the cube of its fetch ratio, helps where the
queueing model is wrong. At a weight of 0.5 it starved the next offender: `stale-policy` had 32% of windows over, against 23% without it.
It is now 0.2, and shrinks while spells keep coming from new backends.

**A margin on the miss curve.** Averaging the curve with that of a cache 30% smaller flattens the bid of a backend whose keys almost
fit. With 2% of the weight on the smaller size, long/4 was 0.002% and three generated scenarios were 20% worse. With half it was
0.004% and one. We kept half.

**That the discount could be had for nothing.** With costs it is still the cause of the breaches in the blind scenarios, and of a collapse on
`crowded` with 16 servers: there `shipping` slows for the first time after giving up three quarters of an equal share, and an equal split, which is
far worse over the whole run (40 / 27), rides that one spell out. At `25a606e`, with one line of `Harm` changed:

| | blind, all heard, 3 seeds | crowded/16 | long/8 | 40 generated |
| --- | --- | --- | --- | --- |
| **the discount stops at 1.5** | 3.9 / 0.64 | 15.3 / 2.65 | 0 / 0.0053 | 20.7 / 4.40 |
| at 1.2 | 0.28 / 0.094 | 13.9 / 1.77 | 0 / 0.015 | not run |
| it shrinks while spells keep coming from new backends | 0 / 0.094 | 13.9 / 2.10 | 0 / 0.015 | 20.8 / 4.42 |

Either change cures the one scenario and puts the other behind RobinHood, and the generated ones cannot tell them apart, so we left it. What differs is
that the spells of `long-spells` come on over three minutes, and those of the blind ones faster than the cache can refill. Scaling the discount by
that ratio [failed too](foresight.md#a-discount-that-follows-the-onset-of-spells).

**That a floor is granted as donors give way.** Donors give way only when something is filled, so a new floor for a backend with little to hold stayed at
half its size for good. Granting it at once broke the limit on a donor's loss, and so did lowering donors' guarantees whenever a floor waits: the slack
builds up, and the store then takes it all from one of them. They now fall only while the backend that waits is not growing into what it has.

## What did not matter

Each of these moved the generated mean by under 0.5 points of windows: the assumed provisioning (3, 5 or 8 times), the prior's steepness,
the curve's memory (0.15 to 2 turnovers), the shortest spell (30 or 100 s), the weight of slow pages (3 or 10), the owner's advantage
(15 or 40%) and a donor's pace (four times as fast). Fifteen times the weight on present blame was worse (geometric mean 0.93).

In calm traffic (quick/10 with no events and no peak) the p99 is 28.5 ms, against 29.4 for one shared cache, 29.7 for RobinHood and 33.6 for
equal shares.

## Tests that changed

While the multiple above was 1.15, a slowed backend in the toy fleet reached 47% of the cache, and two assertions were lowered to
match: twice its share to 1.5 times, and half the cache to two fifths (`9352e8c`). With the multiple at 2 both are back as first written.

A third, that a quarter of the fleet heard moves under a quarter as far, was loosened to half before it first landed. The pace had
been the square of the coverage, which froze `blind-quarter` (73% of windows over, the same as no controller). It is now proportional. The test holds the first step
to a quarter again. Later steps can be held only to half, since the toy fleet trades at most 2% a second, which slows only the fleet that is heard in full.

## The failures at scale in 0.4.0

Each is `./tailblame simulate scenarios/NAME.yaml --pool off --seed N`. The figures are the range over seeds 1 to 3 at `45737bf`, and do not
depend on the machine. Those of a default `tail-blame` controller held when repeated at `f72281b` (wasted and harmful moves with seed 1 only). Every policy has our store, refresh and fetch budgets.

### Stale policy

In `stale-policy` one of six equal backends becomes five times slower at a stroke, every 100 s, and queues until its share has
about doubled. The first move toward it is on the servers within 2 s (`--trace`). The breaches that remain are the time that the
backend takes to fill its grant.

| | windows over goal | slow pages |
| --- | --- | --- |
| `--cycle 1s` | 18% | 2.8–2.9% |
| `--cycle 5s` | 32–33% | 7.5–7.8% |
| `--cycle 1m` | 78% | 41% |
| `--cycle 5m` | 83% | 51% |
| `--pacing off` | 27–28% | 10–11% |
| `--policy robinhood` | 57–59% | 5.3–5.7% |
| `--policy static` | 80% | 6.0–6.4% |

At the two long cycles a fetch budget lapses before it is renewed, so those rows have lost both defences.

### Wasted moves

In `wasted-moves` two backends draw nearly all the blame in turn. These are their shares before and at most during
their spells:

| | `tail-blame` | `robinhood` |
| --- | --- | --- |
| `stock`: ten times slower, hits 98% | 3.5%, then 3.5% | 9.3%, then 9.3% |
| `ads`: five times slower, never hits | 0.3%, then 0.3% | 24%, then 58% |

### Harmful moves

In `harmful-moves`, with 32 GB caches, `reviews` wants many GB, and `catalog` cannot spare 4 GB of an equal share.

These runs add `--warmup 5m --duration 15m`, to score the whole move.

| | what moves | windows over goal | slow pages |
| --- | --- | --- | --- |
| `tail-blame` | `media` gives up 6.7 to 7.3 GB as `reviews` fills 6.4. `catalog` keeps its space. | 0 | 0.02% |
| `--policy robinhood --tax 0.375 --tax-period 11m` | 4 GB from each of `media` and `catalog`, at once | 60%: all that follow | 3.9–4.0% |

### Blind spots

Three of six backends slow down in turn. In each scenario with a controller, the slow one ends its spell with the largest share.

| scenario | what the controller hears | windows over goal | slow pages |
| --- | --- | --- | --- |
| any, less its last event | everything | 2.5–5.0% | 0.5–0.7% |
| `blind-lost` | half the reports | 3.3–4.2% | 0.4–0.9% |
| `blind-late` | all, 10 s late | 4.2–6.7% | 1.0–2.1% |
| `blind-quarter` | two servers of eight, with a tenth of the pages | 18–20% | 4.5–5.5% |
| `blind-frozen` | nothing: the last policy stays | 73–74% | 32% |

The breaches with everything heard come when a backend that has just been a donor slows down, and takes some seconds to refill.
With everything heard, `robinhood` has 47–62% of windows over the goal, and `shared-lru` 73%.

### The cost of a step

A step for 100 pooled backends takes a median of 19 to 22 ms, and 33 to 35 ms at p99. The first, before compilation, takes 200 to 230 ms.
That is three runs at `f72281b`, on four cores of an AMD EPYC virtual machine with JDK 17:

```sh
mvn -q test-compile -pl allocator -am
java -cp core/target/classes:allocator/target/classes:allocator/target/test-classes io.tailblame.allocator.plan.StepBenchmark
```

The cost of attribution is with the [store's speed](../docs/internals/store.md).
