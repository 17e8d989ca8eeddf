# A disabled trigger kept a table from being attached

**Found by** a model-run test of this release's fixes, before it was released. The usual way to partition a watched table failed with "trigger already exists".

**Cause.** A table that leaves `watch` [keeps its trigger for older dumps](older-dump-fails-over-own-schema.md), and the new parent's trigger has the same name.

**Fix.** The trigger is dropped if the table has every column of a watched, partitioned table.

**Cost.** An older `--clean` dump of such a table needs `--if-exists`.

**Test.** `HarmlessSetupTest.aWatchedTableMayBeRenamedAndAttachedToItsSuccessor`.
