# How much better could any allocator do?

## The problem

We aimed at half the slow pages of the best baseline, in the median of hard generated scenarios, and got 0.94. The only limit that we had was a
16 GB cache. On one set it scored 0.98 and on the next 0.40, so it settled nothing: it has up to a thousand times the space, and need never choose between backends.

## An allocator that cheats

`6b5da90` has one, in `Truth`. It works with the real capacity and the shipping store, bounds and miss curves. But the simulator tells it each backend's
workers and service times, and every slowdown and surge to come. It prices a miss by the slow pages that a queueing model gives for that future,
discounted over one turnover. Run it there with `TAILBLAME_JAVA_OPTS=-Doracle=1`.

It is no proof of an optimum. Its horizon matters little, though, and where space is plentiful it comes close to the 16 GB cache.

Handing it the truth piece by piece shows which piece is worth having. These are 28 hard scenarios from seeds 60000 and 80000 on, picked because the
policies differ in them, so the ratios flatter every row. One seed each; slow pages over the best baseline's. The windows also count `generated-80046`, which is not hard.

| the allocator knows | median | geometric mean | windows over goal |
| --- | --- | --- | --- |
| what it can measure (0.3.0) | 0.59 | 0.50 | 22.0% |
| and each true ceiling | 0.64 | 0.53 | 21.6% |
| and the workers and service times, in a queueing model | 0.68 | 0.64 | 23.9% |
| **and the future** | 0.30 | 0.23 | 14.9% |
| the same, with 0.4 times the horizon | 0.32 | 0.26 | 17.1% |
| the same, with 2.5 times | 0.33 | 0.25 | 15.8% |

We had expected ceilings to be the missing knowledge, and had thought of letting operators state them. They buy nothing on average, though they do cure the worst
loss (`generated-80046`, from 23 times the best baseline to 1.1). The gain is in knowing who will slow down and by how much, more than when. A run
of under a quarter of an hour cannot teach that.

## What we tried to close the gap

Each is a property in the same commit, except the last, which is in `7d48578`. The set is the same. The eight after "product" were run on top of it. Those on costs, and the rows above
that know more, ran with the last change.

| change | geometric mean | windows |
| --- | --- | --- |
| none | 0.500 | 22.0% |
| "product": a backend's own surge multiplies the fleet's peak | 0.507 | 21.7% |
| Four times the weight on pages lost to overload | 0.549 | 22.3% |
| Four times the weight on past harm | 0.494 | 21.2% |
| Less belief that the next offender is a new one | 0.493 | 21.6% |
| A wider guess at ceilings | 0.492 | 21.9% |
| Ceilings guessed at 3 times the plain load, not 5 | 0.521 | 21.7% |
| More weight on the present | 0.500 | 21.6% |
| Ten times the weight on the mean wait | 0.508 | 21.7% |
| No upper bound from the miss curve | 0.511 | 21.7% |
| Each backend is expected to do the others' past harm | 0.673 | 24.6% |
| Costs pulled toward the mean, as in a shared cache | 0.511 | 22.0% |
| Costs to the power 0.7, and 1.4 | 0.575, 0.497 | 22.1%, 21.2% |
| No prefetching at a backend that is slow or failing | only on the 40 below: 0.998 of no change | the same |

The best mix reached 0.481 here. So we ran three candidates, each with the last change too, on forty other scenarios (70000 on):

| | slow pages over the unchanged allocator's | windows, against 25.9% |
| --- | --- | --- |
| product | 0.993 ± 0.006 | 25.6% |
| product, with past harm, a wider and lower guess, and the present | 0.991 ± 0.008 | 25.7% |
| product, with past harm and a lower guess | 1.011 ± 0.013 | 25.6% |

The gains were fitting. We shipped none of them. "Product" may be worth a third of a point of windows, but needs a new saved format. We had named it as the
cure for `generated-80046`, and it took that only from 23 to 17. A lower guess cures that one, and is worse on the whole.

## A discount that follows the onset of spells

[This was the next thing to try](allocation.md#wrong-guesses) for the blind scenarios. Measured against the fleet's turnover, their spells turned out to be *less* sudden than
those of `long-spells` (0.3 against 0.4). Measured against each backend's own refill they are more sudden, and scaling the discount by that does cure them:

| windows / slow pages, % | blind, two seeds | long/8 | quick/10 | crowded/16 |
| --- | --- | --- | --- | --- |
| unchanged | 2.5 / 0.55, 4.2 / 0.63 | 0 / 0.0065 | 0 / 0.033 | 15.3 / 2.54 |
| scaled by the onset | 0.8 / 0.09, 1.7 / 0.31 | 0 / 0.013 | 0 / 0.068 | 13.9 / 2.43 |

But `larkspur-quick` has spells as sudden, and owes its whole gain to the discount. Its donors happen to have headroom and the blind ones do not, and
nothing shows that until one of them slows down. It is a bet, and it stays. We were also wrong to blame it for crowded/16: trust there is whole or nearly so, which
leaves no discount.

That 0.068 did lead to [a real bug](usual-latency.md).

## The answer

On 48 new scenarios with three seeds each, the median is 0.98 for `tail-blame`, 0.95 with the future known and 0.66 with 16 GB ([results](simulated-runs.md#unseen-scenarios)).
The generator's hard scenarios are mostly hard for reasons that space cannot touch. We left the generator alone: making it kinder would have met the aim and shown nothing.

Sets differ a good deal. The geometric mean was 0.62 on seeds 80000 to 80047, with four losses of over 20%, and is 0.79 on these, with one.
