# A slow page outlasted a failover

**Found by** a model-run review of the limits that the manual excuses. With a deadline of 1.5 s, replies had the old primary's row up to 2.13 s after the write.

**Cause.** A source accepted a check for a failover of 1.49 s ago, which leaves 500 ms for the page, whatever its deadline.

**Fix.** A check must be as new as the evidence that the lookup needs. A batch tells its source that age, and the source checks again if it must. An entry that no feed vouches for is no hit while the source's last check is older than that. PostgreSQL, MySQL and a single Redis share this. Redis Cluster's survey does not.

**Not built.** Dating each value by its check would cut up to 0.9 s from every lease, under any deadline. Checking three times a second wherever a fleet has a long deadline would fail the short lookups of a distant database too.

**Cost.** None under a deadline of 500 ms or less. Under 1.5 s, a server that is fetching logs in twice a second, not once, and the misses of that moment wait for the login.

**Test.** `FailoverCheckTest`.
