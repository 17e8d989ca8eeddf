# On a watched table, LAST_INSERT_ID(expr) gives the driver 0

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** An app got 0 in place of 17, with no error. `SELECT LAST_INSERT_ID()` stays right.

**Cause.** Both servers leave that id out of the reply once a trigger has run any statement.

**Fix.** None: this is open, and no trigger can avoid it. The printed SQL and the manual say so.

**What failed.** Seven trigger bodies, each `BEFORE` and `AFTER`, on both servers, four of which set the id again. Only the empty body kept the id. `SET @a = 1` lost it.

**Test.** `WithAndWithoutTest.theDriverGetsTheIdThatAWriteGaveToLastInsertId` is expected to fail. See also `theSmallestTriggerTakesThatIdFromTheDriverToo`.

**Cost and limits.** None.
