# A standby that was away missed a server's clean stop

**Found by** an independent, model-run test of the controllers.

**Showed as** a warning and an alert for ten minutes, about a server that the leader had forgotten.

**Cause.** Only a server's own last report struck it off. It is a twin of [stopped-server-haunts-status](stopped-server-haunts-status.md).

**Fix.** A controller that takes a newer list of servers forgets the silent ones that are not on it.

**Cost.** None.

**Test.** `OldPolicyTest.aStandbyThatWasAwayForgetsAServerThatTheLeaderHeardLeave`.
