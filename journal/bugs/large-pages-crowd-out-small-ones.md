# A discount for large pages let them crowd out small ones

**Found by** a model-run test of [the change that brought it](../one-limit.md), on real processes.

**How it showed.** In a surge of pages of 100 misses, pages of one miss were late or refused three times as often as before.

**Cause.** Every page paid little for its fetches past the fifth, so 100 cost as much as 7. Large pages were let in at a middling price. Each took the whole backend for 125 ms, and the price then leapt past what a page of one miss can pay.

**Fix.** A page gets only the discount of the backend's usual page, a geometric mean of about 32 rounds. So a fleet whose pages are all large keeps its discount, and a large page among small ones pays in full.

Simulated, with 16 workers and pages of 1, 10 and 100 misses, on two seeds:

| rule | pages of 1: failed; failed or late | keys a second in the goal |
| --- | --- | --- |
| Before the discount | 8; 20% | 261 |
| The discount for all, with a power of 0.1 | 30; 38% | 243 |
| A power of 0.35 | 26; 35% | 243 |
| A power of 0.5 | 26; 34% | 254 |
| No discount | 7; 20% | 266 |
| **The usual page's discount** | 7; 20% | 266 |

We expected a steeper power to do. It does not: the harm comes from letting such pages in at all. No discount fails two tests in which every page has over 64 misses.

**What it costs.** Among small pages, a page of over 64 misses is refused for as long as there is a price, as it was before the discount.

**What is left.** A surge of pages that all have 48 misses has another cause, since the discount hardly moves it. On twelve seeds, 53% of the capacity meets the goal, against 59% before the baseline changed. Beside such a surge, 9% of pages of one miss fail, against 5%.

**Test.** `KindsUnderLoadTest.pagesOfOneMissAreSeldomRefusedInASurgeOfLargePages`.
