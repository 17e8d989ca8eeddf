# A crawl's large batches slowed and failed other pages

**Found by** a model-run record of a fleet in overload. 0.9.0 has it too. One build between had mended it, and [a later fix](minor-window-floods-and-splits.md) brought it back.

**Showed.** A service worked on each key of a batch, but answered the batch whole. A light crawl with 100 misses a page put 13 to 22% of product pages over their goal. A heavy one failed 7 to 11% of them.

**Cause.** A batch whose values came together was taken for one piece of work, so a whole page left in one place of the window.

**Fix.** `BatchSize` cuts the size once a slow batch has held up a later fetch, and lets it grow while batches are prompt.

Three simulated servers, on four seeds. Each cell has the percent of product pages that were slow; of those that failed; and of the crawl's pages that failed.

| rule | light crawl, 8 workers | heavy crawl | heavy, with 24 misses | no queue, and two peaks of latency | one piece of work, overloaded |
| --- | --- | --- | --- | --- | --- |
| Whole pages | 13.9; 0.1; 6 | 31; 9.0; 98 | 26; 3.0; 78 | 0.5; 0.1; 1 | 0; 0; 47 |
| Cut after any batch that is two allowances over the mean | 4.9; 0; 41 | 19; 1.7; 95 | 5.0; 0.8; 85 | 1.5; 1.0; 17 | 0; 0; 47 |
| Unless a prompt fetch overtook it | 4.9; 0; 41 | 19; 1.7; 95 | 5.0; 0.8; 85 | 0.9; 0.3; 7 | 0; 0; 47 |
| And only if a later fetch was late | 5.3; 0; 37 | 23; 3.2; 95 | 8.7; 1.5; 82 | 0.6; 0.1; 2 | 0; 0; 47 |
| **That, with one allowance** | 4.0; 0.1; 59 | 10; 1.2; 97 | 5.4; 0.7; 83 | 0.8; 0.3; 4 | 0; 0; 63 |
| That, over the calm latency in place of the mean | 4.4; 0; 52 | 27; 4.4; 95 | 5.2; 1.4; 83 | 0.6; 0.1; 4 | 0.1; 0; 84 |

**Cost.** The light crawl's pages of 100 misses are refused far more: 59%, as at a service that streams its answers. So are more of an overloading crawl's, where a batch really is one piece of work.

A second model-run test found a worse case on real processes. Where a batch takes one of four workers, and 5 ms more for each key, 97 to 100% of a light crawl was refused beside 70 product pages a second, and 43% beside 35. Before the fix none was, and products were slow in 2.5% and 0.1% of pages. The size is cut to about 5, and never grows, since even that is not prompt. We kept the fix, since a heavy crawl there had failed 4.6% of product pages, and now fails none.

**Open.** That is not mended. A heavy crawl of such pages still slows a tenth of the others.

**Tests.** In `KindsUnderLoadTest`: `pagesMeetTheirGoalBesideMinorBatchesThatTakeLongerForEachKey`. `pagesMeetTheirGoalBesideAHeavyCrawlOfVeryLargeBatches` is expected to fail.
