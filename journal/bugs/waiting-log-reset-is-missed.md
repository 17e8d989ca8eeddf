# A reset of MySQL's log that had to wait hid the next write

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 20 of 20 changed keys stale 12 s after their commit.

**Cause.** `Com_reset` rises as the statement begins, so the new epoch started in the old log. The new log then ended before the stream, which passed for having caught up.

**Fix.** [That starts an epoch](mariadb-log-turns-off-and-feed-vouches.md), on both databases. A new log that has exactly the old one's length within a single round would still be missed until its next write.

**Cost.** None.

**Test.** `BinlogUnloggedTest.aLogThatMariaDbStartsAfreshWithNoCountResetsTheFeed` covers the rule.
