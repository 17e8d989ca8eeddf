# One Redis Cluster's feed renewed another's values

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. One server learned of a switch 6 s late, and 5,555 of 10,200 later lookups were stale.

**Cause.** That server read the old cluster, and stamped the values with the new cluster's position. Its peers renewed their copies.

**Fix.** `ClusterMark` puts a hash of the primaries' ids in each position. A value that was routed by a map of other primaries is not renewed.

**Rejected.** Putting the hash in the epoch, which `NamedLogs` must be able to compute from the logs alone.

**Test.** `RedisClusterTest.aFeedOfAnotherClusterRenewsNothing`.

**Cost.** A position has one more offset. A relay of 0.7.0 gives none, so the check starts once the relays are upgraded.
