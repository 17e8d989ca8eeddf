# A hit from a service that had lagged can pass the bound while its page waits

**Found by** an independent, model-run test of the fixes.

**Showed as** an old value 2.14 s after the write, in 6 of 6 turns. The replica had stopped, the feed had failed, and the page's other lookup took 430 ms.

**Cause.** Such a value may be 1.25 s behind as it is fetched, and is a hit for the other 750 ms. That leaves nothing for its page.

**Open.** So it is still served up to a deadline past the bound. So are the miss that fetched it, under a deadline of over 750 ms, and a copy on a peer that has not seen the lag. All belong to [reading a replica](known-R2-lagging-replica.md). Dating each value by the last head that was known would be exact, and was not tried.

**Tried and failed.** Taking no hit until the feed vouched. That closed it, but [failed pages while the relay was down](lagged-service-loses-all-hits.md), and was undone.

**Test.** `LaggedValueTest.butNotOnceAWaitOfTheDefaultDeadlineCouldPassTheBound`, expected to fail.
