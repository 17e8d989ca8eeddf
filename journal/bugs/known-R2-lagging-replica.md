# A stopped HTTP replica is served while the feed is silent

**Found by** a model-run review of the manual's known limits.

**Showed as** 50 of 50 reads stale, 3 to 13 s after a write, with fetches sent to a replica and the feed answering 503.

**Cause.** Only the feed, or a fresher copy's answer, shows that a copy is behind.

**Fix.** The feed is mostly silent because its relays are, and the service still knows its head. So after 750 ms with no evidence a server asks `feed_url` for the head at each poll, and refuses answers behind it. If that fails too, a service that has answered from behind in the last hour, in the same epoch, is refused until it gives its head again. Its values may also have been behind when they were fetched, so they are [dated by the last head that was known](lagged-value-held-past-bound.md).

**Open.** What is left is a service whose feed endpoint is down, and whose replica has never been seen to lag. Take a primary at position P that gets no more writes, and a replica stuck at P whose primary gets many. Both send the same bytes at the same times, on old connections and new, with a nonce or without. Refusing both would fail every lookup of a sound service whenever its feed endpoint is down. [The options](../http-feed.md#a-lagging-replica-while-the-feed-is-silent) are compared elsewhere. Such a replica can also be read in the quarter second before a poll shows the write.

**Tried and taken out.** Refusing every answer while nothing gives the head. Stale reads went from 50 to 0, but a sound primary was refused too, which failed two cases of `HttpFeedTest`. A broken or overloaded feed endpoint would take its whole backend down, and the audit's "feed silent" fault excuses no failure.

**Cost.** While the relays are silent, each server polls the service as if it had none, on one more connection. A service with a lagging copy fails all lookups while its feed endpoint is down.

**Test.** `HttpFeedTest.whileTheRelaysAreSilentTheServiceIsAskedHowFarItsLogHasGot` and `aCopyThatHasLaggedIsNotBelievedWhileNothingGivesTheHead`, and `whatSuchACopyGaveIsNoHitForLongUnlessTheFeedVouchesForIt`. The open part is `UndetectableTest.aStoppedReplicaIsNotServedWhileTheFeedIsSilent`, expected to fail.
