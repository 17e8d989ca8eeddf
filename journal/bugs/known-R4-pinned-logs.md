# A second log behind a balancer that pins its clients is not seen

**Found by** a model-run review of the manual's known limits.

**Showed as** 100 of 100 reads of a key stale, after it was written through an instance that the server is never sent to.

**Cause.** The two instances share their data but not their log, which the protocol forbids. Two epochs are found out only if both answer.

**Fix.** A balancer that pins by address shows different servers different logs, so a cell as a whole can see both. The epoch of a peer's value now counts as an answer from that log. And a server that finds two logs tells its cell, which stops believing the feed.

**Open.** A log that no server is ever sent to stays hidden. Confirming values on a new connection cannot help: new connections are made every 10 s already, and the balancer pins them too. Until the key is fetched again, the server gets the same bytes as from one instance with no writes. The only safe course would be to renew nothing by any feed. So this is a feed that omits changes, and spot checks are what catch it.

**Cost.** A cell caches as with no feed while any of its servers sees two logs.

**Test.** `ProxyTest.twoLogsAreFoundOutByPeersValuesWhenEachServerIsPinnedToOne` and `SourcesVerdictTest`. The open part is `UndetectableTest.aWriteThroughAnInstanceThatABalancerHidesIsNamed`, expected to fail.
