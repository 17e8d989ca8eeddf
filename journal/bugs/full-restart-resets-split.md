# After a restart of the whole fleet, one new server reset the split

**Found by** an independent, model-run test of the cluster.

**Showed as** a backend falling from 85% of the cache to 50%, and from 9.4 MB to 8.0 MB, under `robinhood`. Everything had stopped cleanly. The controller
started, then a server with no saved policy, and the others some seconds later. With the others first, nothing moved.

**Cause.** The leader starts from nothing, and [knows the fleet's policy by the learning that comes with it](lone-server-resets-fleet-policy.md). That is only in
memory, so a server that has restarted brings none.

**Tried and failed.** A leader that started from nothing took the policy of any server that it heard for the first time. That passed the test below,
but [one stray disk again moved a whole fleet](returning-server-revives-policy.md): `aStrayThatANewFleetHasNeverHeardMovesNothingOnIt` failed.

**Open.** The first old server to return looks just like such a stray, and is given the leader's policy before the next is heard. So a vote of servers
would come too late, and was not tried. After a full stop, start
the servers that have a saved policy before the controllers.

**Test.** `OldPolicyTest.aFleetThatRestartsBehindANewServerKeepsItsSplit`, which is expected to fail.
