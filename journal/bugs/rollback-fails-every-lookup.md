# The rollback of an HTTP service failed every miss

**Found by** a model-run test of deploys. 0.9.0 has it too.

**Showed.** A service with its log in memory was deployed, and rolled back 2 s later. 1,880 of 1,880 misses then failed for 15 s. After a canary of 12 s, all failed for 48 s.

**Cause.** A fetch showed that there were two logs before a poll did. `ServiceLog` then held its reader where it stood, which was the handover, and that position says that the old log has ended.

**Fix.** The reader follows the feed to the position that says neither log has ended. That gives no evidence either. 0 of 2,221 misses then failed.

**Test.** `ServiceLogTest.aLogThatARollbackBringsBackIsBelievedThoughAFetchSawItBeforeAPollDid`.
