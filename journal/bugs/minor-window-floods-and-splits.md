# The window for minor pages split their batches, and let a sudden crawl flood a backend

**Found by** a model-run test of [the change that brought them](minor-pages-misjudged.md), on real processes. The third was known, but was thought smaller.

**How it showed.**

1. At a service that takes batches and was 15% busy, 80% of minor pages of 50 misses were refused, without end.
2. A crawl of 2 s at a quiet fleet had 15% of product pages refused. Minor pages were then refused for 4 to 8 s at an idle backend.
3. After a backend with room slowed by 2.5 times, minor pages could be refused for over 5 s.
4. Minor pages that never overlapped, at backends that were a fifth busy, had 18 to 33% refused.

**Causes.**

1. The window counted keys and let them out one by one. One request became dozens, which made a real queue.
2. Until a queue was seen, every fetch that was short of time passed the window. Those fetches then started a price, which all pages paid, and which lasts for 3 s.
3. The trial raised the calm latency but left the window at its least, where late values by chance kept it.
4. A page's own fetches outnumbered the workers, which counted as a queue for 2 s. The next page was then judged by the shrunken window.

**Fixes.**

1. The window counts requests. A server takes a batch for one piece of work until it sees a batch's values come far apart, and again once it sees four come together.
2. A page passes only while the window is under 1.3 times full, or the keys in flight are few for the latency. A fetch that gives way shows a queue, so the next pages are refused at once.
3. A spell's first trial opens the window again.
4. An empty window of 1 or more refuses no page.

On real processes, one run each, the first and the fourth then had no page refused, and the second no product page.

The figures are simulated, on 6 to 20 seeds. Three servers get a crawl of 2.6 times the capacity of 8 workers, in pages of 24 misses.

| rule | products: failed; failed or late | minor pages refused 2 to 7 s later |
| --- | --- | --- |
| The earlier window | 0.2; 19% | 2% |
| With the bug | 30; 40% | 27% |
| A limit on passing | 0.3; 4.5% | 19% |
| And a shorter memory of a price (not kept) | 0.3; 4.5% | 17% |
| The limit, and minor fetches are not extra | 0; 5.5% | 11% |
| And an empty window refuses none | 0; 5.6% | 0.7% |
| And giving way shows a queue | 0; 1.5% | 2.4% |
| **That, with minor fetches as extra again** | 0.2; 1.6% | 3.5% |

**Tried, and not kept.**

- **Whole pages at every source that takes batches.** Where each key of a batch takes a worker, the crawl failed 19% of product pages.
- **Minor fetches that do not count as extra**, so that a crawl starts no price. It gained little once the other rules were in, and one surge of `RandomLoadTest` fell from 85 to 82% of its capacity. The mean of 19 such surges was level.
- **No passing after one late value, or while the mean is late.** Fewer products were slow, but a light crawl of an idle backend of 80 ms lost 4 and 16% of its first pages.
- **Each fetch that gives way renews the queue.** That can feed itself, since no page passes while there is a queue.
- **A trial that takes the whole mean for the calm latency, or a leap of 1.8 times for a delay.** Slow products beside a crawl, at a backend that had lost half its capacity, rose from 4% to 11 and 8%.

**What is left.** In the 5 s after a slowdown of 2.5 times, 18% of minor pages are refused, on twelve seeds. That was 30% with the bug, and 6% with the earlier window, which kept product pages over their goal when the backend had really lost capacity.
At a backend of 80 ms, 3 to 6% of a light crawl is refused after the burst, against 1%.

**Tests.** In `KindsUnderLoadTest`: `largeMinorPagesAreServedByABackendThatHasRoomForTheirBatches`, `aSuddenCrawlOfAQuietBackendFailsNoOtherPageAndIsServedOnceItIsLight`, `minorPagesThatOutnumberTheWorkersButNeverOverlapAreServed` and `mostMinorPagesAreSoonServedAgainByABackendThatHasSlowedButHasRoom`.
