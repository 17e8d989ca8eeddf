# Large checkouts were refused in a surge of small pages

**Found by** a model-run record of a fleet in overload, before the release. 0.9.0 refused none there.

**Showed.** 20 to 24% of checkouts of 30 misses were refused, while half the product pages were served. Checkouts were under a fifth of the load.

**Cause.** A major page pays a price only if major pages have most of the fetches. That was judged by the fetches in flight at one instant, so one earlier checkout was enough.

**Fix.** Major pages must also have had most of the last 128 fetches or so. In simulation, the refused checkouts fell from 11% to under 4%. On real processes they were 5, 4 and 2%.

**Wrong guess.** Giving major pages their full discount on many fetches left 9% refused. It was not kept.

**Cost.** A surge of major pages alone gets up to about 90 more fetches on each server before they pay.

**Open.** A page with 90 misses at one server passes that mark by itself, and 17% of those are still refused.

**Tests.** In `KindsUnderLoadTest`: `largeMajorPagesAreServedInASurgeOfSmallPages`. `veryLargeMajorPagesAreServedInASurgeThoughServersDoNotPool` is expected to fail.
