# An older dump failed over a later set-up of the change table

**Found by** a model-run test of the SQL databases. After a key in `watch` had changed, a `pg_dump --clean` left 0 of 3 tables.

**Cause.** The set-up dropped the old key's function, or the trigger of a table that had left `watch`. A dump with no `--if-exists` drops those again. Under a plain name, a new key also added a function to a schema that the dump drops.

**Fix.** Unused functions stay, and such a trigger is only disabled, until nothing is watched. Under a plain name, a function that is newer than its change table gets a schema of its own. [The matrix of dumps](../postgres-dumps.md) has what is still open.

**Cost.** Old functions and their schemas pile up, one for each key that was ever used.

**Test.** `RestoreTest.aDumpRestoresAfterOneKeyHasChangedAndAnotherHasLeftWatch`, and `HarmlessSetupTest.aDumpFromBeforeANewKeyWasWatchedLoadsOverTheDatabase`, which was expected to fail.
