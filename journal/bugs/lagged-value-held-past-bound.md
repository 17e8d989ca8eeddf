# A hit from a service that had lagged could pass the bound while its page waited

**Found by** an independent, model-run test of the fixes.

**Showed as** an old value 2.2 s after the write, in 5 of 5 turns, or 2.65 s under a deadline of 1 s. The replica had stopped, the feed had failed, and the page's other lookup was slow.

**Cause.** Such a value may be 1.25 s behind as it is fetched, and was a hit for the other 750 ms. That left nothing for its page.

**Fix.** Once a service has lagged, an entry is dated by the last head that was known as its fetch began, which that fetch had to reach. The usual rule for hits then leaves room for any deadline. Both cases gave 0 of 5.

**Open.** The miss that fetches a value still dates it by its fetch, and so does a peer that waited for that fetch and has not seen the lag. It can pass the bound under a deadline of over 750 ms, or if it joined a slow fetch, or if the feed came back during the fetch. That belongs to [reading a replica](known-R2-lagging-replica.md).

**Tried and failed.** Taking no hit until the feed vouched [failed pages while the relay was down](lagged-service-loses-all-hits.md). Dating the miss's value too made it fetch again and again until a newer head came. With a deadline of 1.5 s and a feed that took 600 ms, 24 pages of 5 keys made 17,635 fetches.

**Cost.** Only for a service that has lagged in the last hour, and entries that its feed has not vouched for. With the relay down, 40 hot keys were fetched 40% less often at the default deadline, and 25% more often at 1.5 s. While the head is older than 2 s less the deadline, they are no hits at all. No page failed in any of these runs.

**Test.** `LaggedValueTest` has the dating, and `LaggingSourceTest` a hit's life from both sides. The open part is its `aMissIsNotGivenOneThatCouldPassTheBoundWhileItsPageWaits`, expected to fail.
