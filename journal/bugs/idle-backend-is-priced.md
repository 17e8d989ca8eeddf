# A service that never queued had pages refused

**Found by** a model-run test of list pages with 48 misses, at an unbatched HTTP service.

**Showed as** 7.5 to 22% of pages refused with `OVERLOADED`, in steady traffic.

**Cause.** A page's fetches return in order of latency, which looked like a climbing wait. And chance was measured in the source's batches, here of one key, so a single page looked like a surge.

**Fix.** Fetches that leave together are one burst. Each step of a climb needs a later burst, and chance is measured in bursts. The same run refuses none of 1,566 pages. See [bursts](../bursts.md).

**Cost.** A real surge of very large pages is found later.

**Test.** `LargePagesTest`.
