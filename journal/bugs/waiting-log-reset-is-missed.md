# A reset of MySQL's log that had to wait hid the next write

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 20 of 20 changed keys stale 12 s after their commit.

**Cause.** `Com_reset` rises as the statement begins, so the new epoch started in the old log. The new log then ended before the stream, which passed for having caught up.

**Fix.** [That starts an epoch](mariadb-log-turns-off-and-feed-vouches.md), on both databases.

That was not enough. We took a new log of exactly the old length for too rare to matter, and the reproduction still failed: it resets the log and writes the same rows again, which makes just that. So once a run has seen a reset begin, each round also has the server show the last event that was read, whose XID tells the logs apart.

**Cost.** Up to two more statements a round, on a server that has run any `RESET` since it started.

**Test.** `BinlogUnloggedTest.aResetOfMysqlsLogThatHadToWaitHidesNoWrite`.
