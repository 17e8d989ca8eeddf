# With the relay down, servers read an old primary

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** one stale batch on each connection, however long after the move; with the relay paused, 34 of 60 reads.

**Cause.** A connection left the looking to the relay if its last fetch had been followed, however long ago that was.

**Fix.** Every server looks for itself.

**Cost.** One login a second from each server, for each URL and user.

**Test.** `FailoverTest.aConnectionThatWasFollowedLeavesItWithTheRelayPaused`.
