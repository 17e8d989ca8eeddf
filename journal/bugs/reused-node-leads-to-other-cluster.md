# A spare Redis node that joined another cluster took every lookup there

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. All 14,800 lookups gave the other cluster's value, or a false "not found".

**Cause.** A removed node's own line kept it in the survey, and it keeps its id. Its new neighbours' claims were merged with ours, and their higher epochs won.

**Fix.** `Hearing` takes an answer only if it lists most of the primaries that were ours. Only the configured address can lead to another cluster.

**Rejected.** Taking any answer that lists one known primary. A reused primary lists itself. Moving whenever the configured address had other primaries. Two older tests then read a replaced primary that had forgotten its cluster, so its primaries must be new nodes.

**Test.** `SlotMapTest.noMapMixesTwoClustersAndOnlyTheSeedLeadsToAnother`.

**Cost.** A server that was cut off while half the primaries were removed needs the configured address to find the cluster again.
