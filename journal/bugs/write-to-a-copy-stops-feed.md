# A write to a copy of a MariaDB database stopped the original's feed

**Found by** an independent, model-run test of the clients and connectors. 100 unchanged keys were fetched 2,600 times in 20 s, against 4.

**Cause.** A plain dump has the triggers and no procedures. The copy's trigger so took [the lock that reports an unlogged write](running-procedure-writes-go-unnamed.md), whose name was the same in every database of the server. It was never released.

**Fix.** The lock's name has the database.

**Test.** `SealSetupTest.aWriteToACopyThatLacksTheProceduresLeavesTheFeedRunning`.
