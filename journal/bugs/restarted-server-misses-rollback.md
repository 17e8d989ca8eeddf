# A server that was away for a deploy and its rollback kept stale entries

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 710 of 710 lookups gave a value that the second process had replaced.

**Cause.** Only readers that polled during the switch were reset. Afterwards the first log was unbroken, but lacked the second process's writes.

**Fix.** `HttpFeed` remembers the head at which it went on, and resets readers from before it. A relay's word of rival logs is also a verdict now, which a returning server hears from its peers.

**Second fix.** If the log had not moved, the absent server's poll was the same, byte for byte, as that of a reader which had been reset. So the feed now resets readers to a marked form of that position, which has one more offset, and never goes on from the unmarked form. The mark counts how often the log was left there, so relays that saw the same rollbacks agree. Resetting every reader until the log had moved was written first, but a quiet service then had no hits.

**Still open** if no process that saw the rollback still runs. The first process then sends what it would have sent with no deploy. `DeployTest.aRollbackThatNoRunningProcessSawResetsAReader` is expected to fail.

**Rejected.** Counting interruptions in the epoch, on which two relays would disagree. Resetting every reader that was away for 15 s, which would empty the fleet after each outage of its relays.

**Test.** `DeployTest.aReaderThatWasAwayUntilAfterARollbackIsReset`, `aLoneReaderThatWasAwayForARollbackIsResetThoughTheLogHasNotMoved` and `HandoversTest`.

**Cost.** After a rollback, entries last under 2 s for about 20 s more. If the log had not moved, its next change resets the feed once more.
