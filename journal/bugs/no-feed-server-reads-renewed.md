# A server with no feed served what a peer's feed had renewed

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** half its reads stale, after it was given `feed: none` to get away from a broken feed.

**Cause.** The id by which peers know a backend left out whether it has a feed.

**Fix.** The id includes it.

**Cost.** During an upgrade from 0.5.0, old and new servers do not pool a backend that has no feed.

**Test.** `UnannouncedWriteTest.aServerWithNoFeedTakesNothingOnItsPeersFeedsWord`.
