# After a switchover, the feed wrote to the demoted primary

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** The cache committed about 30 transactions there, and replication stopped with error 1032.

**Cause.** The seal had an administrator's rights, which `read_only` does not stop.

**Fix.** The seal has the reader's rights. It and the heartbeat also test `read_only`, for a user with `SUPER`. See [which rows the seal may delete](../mysql.md#which-rows-the-seal-may-delete).

**Test.** `WithAndWithoutTest.nothingIsWrittenToAPrimaryThatHasBeenMadeReadOnly`.

**Cost and limits.** The reader needs rights to write three tables.
