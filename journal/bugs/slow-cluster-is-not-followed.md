# Servers stayed with an old Redis Cluster if logins at the new one were slow

Found by a model-run review of the manual's limits. When `url` led to another cluster whose logins took over 0.3 s, every lookup read the old cluster for as long as it ran.

**Cause.** A survey waits 0.3 s for the configured address, so that one slow node fails no lookup. A later answer was thrown away.

**Fix.** The next survey looks at that answer. If it names another cluster, the survey asks those nodes.

**Rejected.** Failing lookups until the address answers. An address that leads to a dead node of our cluster, and one that leads to a cluster which cannot be reached, are both silent, and the first is an ordinary fault.

**Test.** `RedisClusterTest.anAddressThatNowLeadsToAnotherClusterIsFollowedThoughLoginsThereAreSlow`.

**Cost.** None. The old cluster is still read for the time of that login and one survey.
