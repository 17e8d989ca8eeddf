# A service's stopped replica was served while its primary's feed was down

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 2,500 of 2,500 lookups giving the old value, the last after 15 s.

**Cause.** With nothing to give the log's head, any position was accepted unless the service had lagged in the last hour.

**Fix.** A service is taken to read its primary only if its feed has the same host and port, or if `reads_primary` says so. Any other service is treated from the start as one that has lagged. An independent, model-run test found that this also aged the values of a backend with `feed: none`, at four times the fetches, and protected nothing there. It now applies only while the feed is followed.

**Open.** One host that serves fetches from a replica and the feed from the primary is still believed, unless it sets `reads_primary: false`. Refusing it by default [was tried](known-R2-lagging-replica.md), and takes every sound service down with its feed endpoint.

**Cost.** A service whose feed is elsewhere fails its lookups while that feed is down, until it sets `reads_primary: true`.

**Test.** `HttpFeedTest.aServiceThatIsApartFromItsFeedIsNotBelievedWhileNothingGivesTheHead`. `UndetectableTest.aStoppedReplicaIsNotServedWhileTheFeedIsSilent` is expected to fail.
