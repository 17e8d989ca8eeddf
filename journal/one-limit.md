# Can one baseline, one limit and one price judge an overload?

## The problem

About twenty misjudgments were known. A light crawl of an idle backend was refused, checkouts all failed while product pages were served, and optional backends got no budget. A review blamed the number of mechanisms, and proposed four things in their place:
one baseline of latency on each server, one count of unmet demand, one limit that a server may set provisionally, and one price from that limit's slack.

**The baseline and the count are kept. The provisional limit lost, and is in [a patch](one-limit.patch).** So the code is longer, not shorter: 2,090 lines against 1,837.

All figures are simulated, with seed 1 unless they say otherwise. They are from before two later mends: [the window for minor pages](bugs/minor-window-floods-and-splits.md), and [the discount for large pages](bugs/large-pages-crowd-out-small-ones.md).

## The yardstick

`RandomLoad` draws 1, 3 or 8 servers that do not pool, up to three kinds of page of 1 to 300 new keys, and latencies that are narrow, wide or have two peaks. It checks three aims:

1. A backend with room refuses nothing.
2. From 8 s into an overload, 85% of the backend's capacity goes to pages that meet their goal. So do 85% of checkouts, crawls get under a tenth, and four fifths of the rest are refused within 30 ms.
3. From 5 s after the cause has ended, under 1% of pages fail, though clients retry twice.

We tuned on seeds 1 to 24, and for the first aim on 1 to 100. These are seeds 101 to 130.

| | before | now |
| --- | --- | --- |
| Fleets that refuse a page at a backend with room | 4 | 0 |
| A surge: capacity that meets the goal | 79% | 85% |
| A slowdown: the same | 68% | 83% |
| A surge: fleets that meet aim 2; aim 3 | 14; 23 | 19; 26 |
| A slowdown: the same | 10; 24 | 19; 25 |
| Checkouts that meet their goal, in a surge; a slowdown | 87; 89% | 86; 88% |

**So aims 2 and 3 are still missed**, by a third and a seventh of the fleets. On the seeds that we read, the causes were these:

- Pages that each take the whole backend for 100 ms or more, at servers that do not pool. A server cannot see another's page until it waits behind it. Eight servers with pages of 87 keys and 7 workers reached 51%, and one server reaches 80 to 90%.
- With a deadline of 1.5 s, a slowdown fails no lookup for 4 s. The cut comes at 6 s and has drained the queue by 10 s.
- A price that refuses large pages is about 0.1, and at that size it falls slowly.

## One limit, or a price of the wait

The patch deletes `QueuePrice`. On the same signs, a server sets its own budget to its throughput times the wait that it aims at, and the price follows that budget's slack. It saves 140 lines. Both designs had the new baseline.

| | the price of the wait | a provisional limit | that, with a third more room |
| --- | --- | --- | --- |
| `lean-split`, slow pages | 4.41% | 4.95% | 4.96% |
| `lean-crash`, slow pages in each 5 s | 81, 45, 27% | 93, 50, 31% | 84, 59, 33% |
| `RandomLoad`, seeds 1 to 24: a surge; a slowdown | 89; 85% | 87; 84% | not run |

At first the limit left only 43 to 77% of `WholePagesTest`'s small pages quick. We blamed the speed of the slack, and slowing it did little. The cause was the budget's window for brief waits, which let a flood in whenever the queue had drained. Without it those tests passed.
The limit still has an eighth more slow pages in a pooled fleet. Probably the slack of a server with two fetches in flight is noisy, so servers name different prices, and choose pages worse.

The window for minor pages also stays. A price starts only once the wait is 90 ms, and a crawl must give way long before that. A design with no window was not built.

## What each change gained

| change | what it mended |
| --- | --- |
| An optional lookup is unmet if it has no value by its deadline. | An optional backend gets a budget. Counting every left-out lookup would count a slow backend, and a peer's hit that came late. |
| `Readers` aims a budget at the tightest kind that reads the backend. | Major pages failed 100%, and now under 10%. |
| A page with one miss is refused at once under a budget. | The excess of a long surge no longer times out. |
| Only one fetch of a burst is timed. | Values return in order of latency, which looked like a climb. |
| A threefold leap to a plateau is a delay. | 1,261 refusals at a backend that slowed in a surge, and 8% of a crawl's pages. |
| The wait for a connection has a price. | With 40 workers for 64 connections, 18% of the capacity went to whole pages, and now over 60%. |
| The controller cuts when `max_fetches` holds the queue. | One fleet had served 4% of its capacity in time, with no budget. |
| Past five keys of a backend, a page pays little more. | The least price, a sixty-fourth, had refused every page of over 64 misses. It now applies only where such pages are usual. |
| No budget starts before lookups fail. | A delay that raced to the deadline had failed 17% of misses. It cost 0.1 to 0.5 points of failures in three kinds of `RandomTrouble`. |
| Minor fetches pass their window one by one, and are refused only at a queue. | [Five bugs](bugs/minor-pages-misjudged.md). |

## What it cost elsewhere

| slow pages | before | now |
| --- | --- | --- |
| `lean-crash` | 14.0% | 14.0% |
| `lean-split` | 4.38% | 4.41% |
| `lean-dark` | 35.0% | 36.6% |
| `retry-storm` | 16.0% | 17.1% |
| `storefront`: products; crawlers; thin pages | 0; 23.2; 14.9% | 0.0004; 23.2; 14.7% |

Each is one run, from before the last two mends of the price for a connection. Most of `lean-dark`'s loss is in the window in which its feed returns, and its cause was not found.
A surge of pages of 48 keys at 16 workers, which was a known bug already, now has 66% of its capacity within the goal, against 73%.

`RandomTrouble`, on seeds 201 to 212, is level. These are failed and then slow misses.

| | before | now |
| --- | --- | --- |
| A slowdown | 53.2; 60.2% | 53.1; 59.3% |
| A gradual one | 41.1; 59.5% | 41.0; 58.3% |
| Lost workers | 44.6; 56.2% | 45.2; 55.3% |
| A surge | 60.2; 64.6% | 60.3; 64.8% |
| A feed's reset | 31.0; 42.5% | 32.9; 42.9% |
| A slow shard | 29.6; 38.0% | 29.4; 37.7% |

## Wrong guesses

- **Timing a burst's last fetch, or its middle one.** The calm latency then held the page's own queue, so the aim passed the goal. Pages of 72 keys got 0 and 14% of the capacity. The first fetch has no such wait.
- **Timing a fetch from when it was wanted**, to see the queue for connections. That queue turns newest first within a deadline, and then its waits look short.
- **Timing the fetches that follow as connections come free.** Eight of them made a leap and a plateau, from 40 to 340 ms.
- **A price on every fetch that waits for a connection.** A source with batches needs a queue to fill them. It failed 70% of lookups where the excess was 20%. A full round of batches now waits free.
- **A budget that aims at the deadline for optional lookups**, with a larger allowance for minor pages. Together they left `storefront` with 0.04% slow products and 25.7% failed crawls.
- **Halving a budget that servers overspend.** Forty servers with a budget of 5 keep 60 fetches in flight, since a fetch of 2 s is not all owed. Halving took failures from 80 to 76%, where the excess is 53%, and was not kept.

## What was left alone

**One bucket for retries and bypasses.** Bypasses have had their own since the review, and they load links where retries load a backend. A retry counts against the budget's slack like any fetch, so the price rises for it.

**A queue that half the keys skip has no fix here.** A server learns that a key needs no worker only by sending it. So any rule refuses both sorts alike, and to fail only the excess it would have to send them all.

## The last runs

At `5edec35a`, beside `7e7b3996`, with one simulated run each:

| slow pages | before | after |
| --- | --- | --- |
| `storefront` | 0% | 0% |
| `lean-crash` | 14% | 14% |
| `lean-split` | 4.38% | 4.48% |
| `lean-dark` | 35%, and 10 windows of 12 over | 36%, and 11 |

On real processes, a kind with a long deadline met its goal on 33, 41, 49, 50, 50, 50 and 50% of pages, where the backend had room for 54%. In the worst run the budget came over 15 s late.

`peak.yaml` took 19.9, 17.9 and 21.0 µs a lookup, against 19.0, 20.0 and 19.2, in turn on idle cores. That covers every fix between the two commits.
