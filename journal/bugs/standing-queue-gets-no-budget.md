# A queue that stopped short of the deadline got no budget

**Found by** an independent, model-run test of the fixes to the controllers.

**Showed as** served pages taking 1,030 ms, where they had taken 215, when 64 connections held the queue under a deadline of 1.5 s.

**Cause.** A budget had come to [need answers that are too late](hung-shard-throttles-good-keys.md). Here the excess failed unsent, waiting for a connection.

**Fix.** It also starts when lookups keep failing unsent, while all that is sent is answered, bunched and over the goal.

**Cost.** A flat delay that uses up the connections looks the same, and is cut until that proves vain.

**Test.** `FetchBudgetControllerTest.onlyTheExcessIsLateWhenTooFewConnectionsKeepTheQueueInsideTheDeadline`.
