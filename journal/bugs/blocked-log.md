# A stalled log reader hung a server's lookups

**Found by** an independent, model-run test of the operator's tools.

**Showed as** No reply to any lookup after a peer was killed, while `/ready` stayed 200. Standard error was a full pipe.

**Cause.** The logger writes on the calling thread, and event loops and timers log.

**Fix.** Servers, controllers and relays write standard error through a queue of 4,096 writes, on a thread of its own. Past that, lines are dropped and counted. An embedded server logs through its app's logger, which is the app's to set up.

**Cost.** A process that is killed can lose its last lines.

**Test.** `StartAndStopTest.aLogThatNobodyReadsHoldsUpNeitherLookupsNorAStop`, and `QueuedLogTest`.
