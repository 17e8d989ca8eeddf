# After a restart of the whole fleet, one new server reset the split

**Found by** an independent, model-run test of the cluster.

**Showed as** a backend falling from 85% of the cache to 50%, and from 9.4 MB to 8.0 MB, under `robinhood`. Everything had stopped cleanly. The controller
started, then a server with no saved policy, and the others some seconds later. With the others first, nothing moved.

**Cause.** The leader starts from nothing, and [knows the fleet's policy by the learning that comes with it](lone-server-resets-fleet-policy.md). That is only in
memory, so a server that has restarted brings none.

**Tried and failed.** A leader that started from nothing took the policy of any server that it heard for the first time. That passed the test below,
but [one stray disk again moved a whole fleet](returning-server-revives-policy.md): `aStrayThatANewFleetHasNeverHeardMovesNothingOnIt` failed.

**Fix.** A leader that started from nothing takes the returning servers' policy once they are as many as the others, within its first ten minutes. Any that return before that run the leader's split for a moment, so the vote can come late, but the split is no longer lost.

**Cost.** A new fleet of one server takes the split of a stray that joins it.

**Test.** `OldPolicyTest.aFleetThatRestartsBehindANewServerKeepsItsSplit`.
