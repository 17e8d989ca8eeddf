# A cascade named its keys as the parent spells them

**Found by** an independent, model-run test of the connectors, on real processes.

**Showed as** 10 of 10 deleted rows served 12 s later, where the parent's column was `ZEROFILL` and the child's was not.

**Cause.** A cascade counted as covered if the columns' names matched.

**Fix.** Under the binary log, the columns must also print alike.

**Open.** A change table's procedure does not show that, and its reader may not see the parent's columns. A fix needs a new version of that procedure.

**Cost.** Such a pair is refused until the parent is watched as `"*"`.

**Test.** `BinlogCheckTest.aCascadeFromAColumnThatPrintsAnotherWayIsRefused`. `aChangeTableRefusesSuchACascadeToo` is expected to fail.
