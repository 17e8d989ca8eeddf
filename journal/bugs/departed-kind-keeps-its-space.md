# One page of a major kind moved most of the cache, for good

**Found by** a model-run test of kinds of page, on real processes.

**Showed as** slow product pages rising from under 0.1% to 19%, after one page of a kind with a tight goal. The donor fell from 69% of the cache to 1%.

**Cause.** A kind's lookups for each page were averaged only in seconds that had its pages, so the mean never faded. Its claim had the kind's full weight, whatever its rate.

**Fix.** A claim has a `Presence`, from its kind's pages of the last 30 s or so. A breach of its goal counts in full from 100 such pages. A slow page counts as at most ten of the busiest kind's, before the weight.
Fading alone would not do. By the model's own sums, one page a second with a goal that it cannot meet would still outweigh 40 slow product pages a second. The same run now keeps 69% and has no slow page.

**Cost.** A kind with under about 3 pages a second wins less space than its priority says. A busy kind that stops still takes minutes to give all of it back.

**Test.** `ClaimsOnSpaceTest`.
