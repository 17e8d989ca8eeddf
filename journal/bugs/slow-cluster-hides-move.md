# Slow logins at a new Redis Cluster hid the move to it

**Found by** a model-run review of the manual's caveats. With logins of 0.9 s or more, the old cluster's values were served over 2 s after `url` had moved.

**Cause.** A survey waited 300 ms for the login at `url`, and then believed the nodes that it knew.

**Fix.** Once `url` has taken a connection and shown none of our nodes for 1.1 s, fetches fail and entries are no hits. Entries from before a move are no hits either. This does not apply while one of our nodes is silent, since `url` may lead to that node.

**Rejected.** Failing whenever that login fails. A frozen or removed node at `url` would then fail every primary's keys.

At first, a frozen node at `url` that the cluster had forgotten failed every lookup. An address at which this cluster has had a node now raises no doubt: `aFrozenNodeAtTheConfiguredAddressFailsNothingOnceItIsForgotten`.

**Left.** A cluster that refuses the login looks like a full node of ours, or a proxy whose node was removed. `RedisClusterTest.aNewClusterThatRefusesLoginsDoesNotHideTheMove` is expected to fail.

**Cost.** If a proxy at `url` hangs in front of a healthy cluster, lookups now fail, as they do for a single Redis.

**Test.** `RedisClusterTest.theOldClusterIsNotReadPastTheBoundThoughLoginsAtTheNewOneAreSlow` failed without the fix. `aFrozenNodeAtTheConfiguredAddressFailsNoOtherPrimarysKeys` guards the other case.
