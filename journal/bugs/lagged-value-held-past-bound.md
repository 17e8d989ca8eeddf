# A hit from a service that had lagged passed the bound while its page waited

**Found by** an independent, model-run test of the fixes. It was never released.

**Showed as** an old value 2.14 s after the write, in 6 of 6 turns. The replica had stopped, the feed had failed, and the page's other lookup took 430 ms.

**Cause.** Such a value may be 1.25 s behind as it is fetched, and was a hit for the other 750 ms. That left nothing for its page.

**Fix.** It is no hit until the feed vouches for it.

**Open.** The miss that fetched it can still pass the bound under a deadline of over 750 ms. So can a copy on a peer that has not seen the lag. Both belong to [reading a replica](known-R2-lagging-replica.md).

**Cost.** For an hour after a service has answered from behind, a key misses until the next poll after each fetch, and nothing hits for long while the feed is silent.

**Test.** `HttpFeedTest.whatSuchACopyGaveIsNoHitUnlessTheFeedVouchesForIt`.
