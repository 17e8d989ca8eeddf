# Which pages should get the fetches, when a backend cannot serve them all?

## The problem

A split, a crash of every server or a silent feed needs more fetches than lean backends can serve. Each backend's [budget](pacing.md) started 2 to 4 s late, kept a queue as long as the goal, and refused fetches with no regard to their pages.
So many fetches went to pages that failed anyway.

All figures are simulated, on 18 servers in three zones, with seed 1 unless they say otherwise.

## First trials: order each server's queue

The figures are the slow pages during the fault: 30 s of a split of a third of each zone, the 25 s after a crash of every server, and 30 s of a silent feed.
In each trial a server's queue was ordered by the page's lot, and had a window that followed the backend's latency, in place of the budget.

| | split | crash | silent feed |
| --- | --- | --- | --- |
| The budget alone | 42% | 55% | 71% |
| A window on each server, gain 0.5 | 62% | | |
| And pages with fewer local misses go first | 48% | | |
| And a burst of 3, gain 0.15 | 33% | 61% | 71% |
| The same, gain 0.05 | 29% | | |
| One server fetches for each backend, and has the only window | 33% | | |
| And pages with fewer local misses go first | 30% | | |
| And keys that several pages want go first of all | 25% | 51% | 71% |
| An earlier trial: ask the caches first, and then grant a page all the fetches that it needs, or none | 17% | 39% | 61% |
| **The price, as it ships** | 10% | 35% | 59% |
| A model of an ideal cache that does the same | 6% | 25% | |

We expected the trouble to be the control of the queue, since each server has under one fetch in flight. One server with the whole queue has no such noise, and it gained only a few points.
**The choice of pages matters more than the control.** Local misses are a poor guide to a page's cost, since two in three are hits at a peer. Only the fleet home knows which misses need a fetch.

## The design

Serving the most pages within several ceilings is a knapsack, and its dual is a price for each backend. A server that would have to fetch answers with the price. The page's server adds up the prices, and asks again or refuses the page. That needs no probe, and costs nothing while there is no price.

## Finding the price

The figures here are the slow pages in each 5 s of the split.

| price | | what went wrong |
| --- | --- | --- |
| Its logarithm follows the latency of values | 44, 24, 18, 17% | A value tells of the queue as it was, so the wait swung between 40 and 370 ms. Most of the range was prices too low to refuse anyone. |
| Linear, and it mixes in the fetches in flight | 20, 13, 11, 30% | The last window is a wrong calm latency: see below. |
| A fixed calm latency; an aim that falls as the price rises | 22, 14, 12, 11% | That aim drove servers' prices apart: from 0 to 1.0 at one backend. |
| One aim, and keys remembered for 5 s in place of 2 | 22, 12, 9, 8% | |
| **And a key's price falls with the square of its demand** | 21, 12, 9, 7% | |

The square gained most after a crash: 82, 46, 27 and 13%, against 84, 48, 29 and 13% with no square, and 86, 52, 36 and 20% with a square root. With no sharing at all, a silent feed left 17% of pages served, against 32%, under the first price.

We tuned the gains in a small model with five kinds of load, at 18 and 200 servers. Its best scores were flat over a wide range. Averaging servers' prices through their replies gained about 1%, so it was not built.
A leak in the level kept servers together, and gained under a point. But it let a price last for ever at a backend that had become a little slower than the aim, so it went.

## Why the budget stays

We meant the price to replace the budget, and built that: the controller only said that there was a queue, and what the backend takes with none. These are the means of 24 random fleets from `RandomTrouble`, as failed and then slow misses.

| | a backend slows | traffic doubles | a gradual delay, with no queue |
| --- | --- | --- | --- |
| Budgets alone | 41.5; 50.9% | 48.7; 55.4% | 0; 20.7% |
| The price alone | 47.9; 61.7% | 56.9; 70.2% | 3.0; 21.4% |
| **Both** | 42.3; 50.5% | 48.0; 57.3% | 0; 20.7% |

A price that aims at a wait must know the calm latency, and a backend that has lost capacity has a new one. Every rule for raising it also fired by chance in a true overload. The longer queue then confirmed the mistake: 12 ms became 68 and then 200, and nearly every page was slow.
A budget of fetches in flight needs no such figure. So the server's own price is kept for the case in which the calm latency is known, because its own extra fetches are the cause. It never raises its aim, and can only end.
Under a budget, the price is a function of the slack. The budget's reserves for large pages and hot keys are gone, and so is the window after lost entries.

## Telling a queue from a delay

A server needs both a climb and extra fetches. These false alarms shaped that:

- Pages with three keys made chance look like a surge, so the margin counts batches.
- A noisy delay made three steps at once and then none, so a plateau ends a climb.
- A server that was short of cores timed its own delay as a queue at a healthy Redis. It now starts no price while its timers run 4 ms late.
- An outage lowered the usual rate, and a new server's first fetches all counted as extra.

After a crash, servers that started 0.7 s late timed only the queue, took that for calm, and never charged. A peer's price now tells them better. That alone took the crash from 88, 52, 38 and 25% to 83, 51, 33 and 16%.

At a thousand values a second, the calm latency followed a growing queue, so no climb showed. It now takes at least 0.4 s to follow.

An audit found that one in seven refused pages had still had some of its keys fetched. A server whose price is 0 for a moment now names a token price, so that the page still decides.

In `short-goal.yaml`, a backend takes 75 ms, and servers that started in an overload took it for a quick one. They refused a third of the pages for good, and 54 to 60% were slow.
A price now ends if the wait stays a quarter over its aim for 8 s, and the server then keeps the latency that it saw. That gave 0.046%. `WholePagesTest.serversThatStartInAnOverloadSoonLearnThatTheBackendIsSlowWithNoQueue` fails without it.

## A second look

An audit and a log of each server's price showed that several of those rules were wrong. The figures are the slow pages of the whole 60 s, with seed 1. Each row adds to those above it.

| change | `lean-crash` | `lean-split` | why |
| --- | --- | --- | --- |
| As it was | 17.3% | 5.05% | We suspected the allocator's new ceilings. The cause was the cure for `short-goal`. |
| A price is not spent for a second after any short wait | about 15% | 6.2% | Prices had ended just as they drained the queue, and took the stale mean for the calm latency. This first cure would let a price last at a backend just over the aim. |
| In its place: a calm wait refills the credit, and a price ends only while the wait is long | 15.0% | 4.9% | It also ends the [lasting overload](bugs/budget-sustains-overload.md). |
| A queue stays suspected for 15 s after its price | 15.1% | 5.07% | The 6.2% was a queue that crept back, which the calm latency followed to 113 ms. Chance decides whether a scenario has one, so a test makes one: 47% of its pages were quick, and now over 90% are. |

We then tried one constant at a time, on seeds 1 to 3. These are the means.

| | `lean-crash` | `lean-split` |
| --- | --- | --- |
| No change | 15.1% | 4.96% |
| **With nothing in flight, a long wait is doubted after a half; a tenth of the aim** | 14.4; 14.3% | 4.84; 4.87% |
| The controller starts no budget in a price's first 2.5 s | 15.0% | 4.96% |
| *The first of those doubts and that rule, which the rest build on* | 14.4% | 4.84% |
| **The level moves at 0.15**; 0.6 a second, for 0.3 | 14.1; 14.9% | 4.90; 4.99% |
| **A price starts at 1.3 aims**, for 1.75 | 14.4% | 4.73% |
| An aim of 0.4; 0.6; 1.2 brief waits, for 0.9 | 15.0; 14.8; 14.3% | 5.17; 4.86; 5.23% |
| A hot key is free under a sixteenth; a sixth; a third, for a sixty-fourth | 14.6; 15.5; 16.9% | 4.83; 5.02; 5.13% |
| Demand to the power 1.5; 3, for 2 | 14.3; 14.8% | 4.87; 5.00% |
| A first level of 0.15; 0.6, for 0.3 | 14.3; 14.9% | 4.97; 4.96% |

Gains, the keys' half-life and the spread of purses moved little. We took a quarter of the aim, 0.2 a second and 1.5 aims, which lie between the old values and the best.
We expected free hot keys to refill the cache sooner. They do harm, since their fetches go to pages that fail anyway. No constant brings the crash near its target of 13%.

As it ships, seeds 1 to 3 give 14.0, 14.5 and 14.4% for the crash, and 4.73, 4.59 and 4.91% for the split. `repeated-splits` went from 3.4 to 2.6%, and `lean-dark` from 34.9 to 35.4%.
`short-goal` lost no window, but had 0.12% slow pages against 0.046%. Small changes to unrelated constants moved that between 0.008 and 0.15%. All those runs were before [a price counted as a ceiling](ceilings-under-a-price.md#a-price-counts-too).

### Whole pages, exactly

A server with no price used to fetch at once, while another refused the same page. Now the page's own server decides the terms, and they travel in two bits of its standing:

| terms | when | the server that would fetch |
| --- | --- | --- |
| Together | The page's server has lately heard of a price, or the page is minor. | Always names a price, if only a token. |
| Alone | The page has one miss. | Decides for the page, with no round trip. |
| Unaware | Otherwise. | Names a price if it has one. The page pays any such price, since its other fetches have begun. |

A bill now knows which prices are to come, so it no longer waits 10 ms for them. In a test of 8 and 16 servers, 37 and 27 refused pages had had some fetches, and now none has.

### Major pages

A budget's price was said to stop at 8, but reached 26 billion while the first backlog drained. That refused checkouts for the sake of fetches that product pages had made.
A cap would let hot keys pass any budget. So a major page now pays only while major pages have most of the fetches in flight.

In a surge at a server, checkouts were lost in the sidecar's queue, and not to prices. A major page got one chance to go to the front, and was otherwise refused with the rest after 20 ms. It now waits in a line of its own.

| checkouts lost in the audit, on four cores | a jam | a surge | over HTTP |
| --- | --- | --- | --- |
| Before | 7.4% | 15% | 25% |
| With the prices mended, two runs | 6.6, 4.0% | 10, 20% | 1.2, 20% |
| And the line, one run | 7.0% | 4.9% | 3.8% |

In that last run's surges, 96 to 99% of product pages were refused. In the jam that we traced, all but one of the lost checkouts came in its first 2.5 s, before any control had acted.

### One control or two

We looked again for one mechanism. A budget that each server finds for itself would need no price of the wait. But a server has about one fetch in flight, so its slack is mostly noise, and servers would name different prices for one backend. It was not built.
The two controls do now share one rule: a flight that waits under a budget leaves when its page could pay the budget's price.

## A backend that answers nothing

Sixteen keys must go unanswered, since a few hung keys at a backend that otherwise always hits look just like an outage. The trials are in the background. The cost is that lookups fail for about one trial's time after the backend is back.

The audit found that silence could outlast a lull: the first miss afterwards went, and made the old silence news again. `SilentBackendTest.theFirstMissesAfterALullAreNotFailedByOldNews` covers that.
