# A running reader broke point-in-time recovery

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** The replay stopped with error 1032, after 5 to 246 of 2,000 writes.

**Cause.** The reader sealed replayed rows before the log's own seal deleted them. The heartbeat could collide with its own logged rows too.

**Fix.** The seal takes only its own run's rows. The heartbeat never inserts an id twice, and waits for a client's first write. See [which rows the seal may delete](../mysql.md#which-rows-the-seal-may-delete). A flashback must still be limited to the user's tables.

**Test.** `RecoveryTest.aReplayRecoversEveryWrite`.

**Cost and limits.** Replicas are not read between a primary's start and its first write.
