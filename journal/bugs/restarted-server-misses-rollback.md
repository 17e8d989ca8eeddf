# A server that was away for a deploy and its rollback kept stale entries

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 710 of 710 lookups gave a value that the second process had replaced.

**Cause.** Only readers that polled during the switch were reset. Afterwards the first log was unbroken, but lacked the second process's writes.

**Fix.** `HttpFeed` remembers the head at which it went on, and resets readers from before it. A relay's word of rival logs is also a verdict now, which a returning server hears from its peers.

**Still open** for a server with no such peer, if the log has not moved since it left, or its relay has restarted too. Its poll is then the same, byte for byte, as that of a reader which was reset.

**Rejected.** Counting interruptions in the epoch, on which two relays would disagree. Renewing nothing until the log moves, which may be never.

**Test.** `DeployTest.aReaderThatWasAwayUntilAfterARollbackIsReset`, `HandoversTest`. `DeployTest.aLoneReaderThatWasAwayForARollbackIsResetThoughTheLogHasNotMoved` is expected to fail.

**Cost.** After a rollback, entries last under 2 s for about 20 s more.
