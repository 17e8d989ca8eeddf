# A cascade named its keys as the parent spells them

**Found by** an independent, model-run test of the connectors, on real processes.

**Showed as** 10 of 10 deleted rows served 12 s later, where the parent's column was `ZEROFILL` and the child's was not.

**Cause.** A cascade counted as covered if the columns' names matched.

**Fix.** The columns must also print alike. That was first done only under the binary log, since a change table's reader may not see the parent's columns, and its procedure did not show their whole types.

We had thought that a new version of that procedure would stop readers of 0.9.0. It does not: a reader checks the bodies of the other two procedures, and takes the catalog's fields by position. So the type is one more field at the end.

| with a procedure that 0.9.0 made | verdict |
| --- | --- |
| Refuse every cascade until the SQL is run again | Rejected on paper. An upgrade would stop the feed of every ordinary cascade. |
| **The reader looks up the columns that it may see** | Kept. A Spring app's user sees them all. |

**Left.** A reader with no right on one of the two tables misses the mismatch until the set-up's SQL is run again.

**Cost.** Such a pair is refused until the parent is watched as `"*"`. Until the SQL is run again, each cascade costs two more queries in each round.

**Tests.** `BinlogCheckTest.aCascadeFromAColumnThatPrintsAnotherWayIsRefused`, `aChangeTableRefusesSuchACascadeToo`, and the three that follow it.
