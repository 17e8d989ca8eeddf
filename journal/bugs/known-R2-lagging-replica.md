# A stopped HTTP replica is served while the feed is silent

**Found by** a model-run review of the manual's known limits.

**Showed as** 50 of 50 reads stale, 3 to 13 s after a write, with fetches sent to a replica and the feed answering 503.

**Cause.** Only the feed, or a fresher copy's answer, shows that a copy is behind.

**Open.** Take a primary at position P that gets no more writes, and a replica stuck at P whose primary gets many. With the feed silent both send the same bytes at the same times, on old connections and new, with a nonce or without. The first must be served, or a dead relay would take a healthy backend down. So the second is too. Any answer from the primary ends it. No change was built; [the options](../http-feed.md#a-lagging-replica-while-the-feed-is-silent) are compared elsewhere.

**Test.** `UndetectableTest.aStoppedReplicaIsNotServedWhileTheFeedIsSilent`, expected to fail.
