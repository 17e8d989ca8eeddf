# The replicas' heartbeat made a recovery skip the user's transactions

**Found by** an independent, model-run test of the MySQL, Kafka and Redis connectors.

**How it showed.** On MySQL with GTIDs, a point-in-time recovery reported no error, and gave back 2,915 of 3,000 rows.

**Cause.** Each heartbeat took the server's next GTID, and MySQL skips a replayed transaction whose GTID it has. The [earlier fix](binlog-replay-aborts.md) waited for `Com_insert` or its like to rise, in the
belief that a replay raises none. That was never checked, and is false. Its test replayed with new GTIDs, and so could not see a skip.

**Fix.** Before each beat, the heartbeat looks for the three stages of a recovery: nothing logged since the start, a log that has been reset, and any `BINLOG` statement in this run of the server.

**Options that lost.**
- Going on after a quiet spell. A recovery can pause for any time between two files.
- Taking a row of the change table as the sign of service. A backend with no change table, or few writes, would never read its replicas.
- Comparing GTID sets in place of a heartbeat. That writes nothing, but servers without GTIDs would still need the heartbeat. It was not built.

**Test.** `RecoveryTest.noHeartbeatTakesAGtidDuringAReplay` and `noHeartbeatTakesAGtidBetweenADumpAndItsReplay`.

**Cost.** One more query for each beat. After a replay, replicas are not read until the primary restarts, and the log says so.
