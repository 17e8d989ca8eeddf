# The set-up made every write to a MyISAM table fail

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** The SQL ran, and writes then failed with error 1785.

**Cause.** Only the feed checked the engine, after the triggers had been made.

**Fix.** The SQL checks engines and key columns before it changes anything.

**What failed.** A handler for 1785 in the trigger, which MySQL does not call. So changing a watched table to MyISAM still fails its writes under GTIDs.

**Test.** `SealSetupTest.aTableThatCannotBeWatchedIsRefusedBeforeAnythingIsMade`.

**Cost and limits.** None.
