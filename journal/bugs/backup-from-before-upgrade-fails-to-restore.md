# A dump from before the upgrade failed to restore, after it had dropped the app's tables

**Found by** an independent, model-run test of upgrades. It was never released.

**Showed as** "cannot drop schema tailblame" from a `pg_dump --clean` that was loaded with `ON_ERROR_STOP`, which left 0 of the app's 2 tables.

**Cause.** A trigger function's name has a hash of its key's expression, and that expression had changed since 0.7.0. The dump drops the old name, and then the schema with no `CASCADE`.

**Fix.** The function has the name that 0.7.0 gave it.

**Open.** A change table, or a new key in `watch`, that is set up after the dump does the same. So does a new object in any schema that a dump drops. No choice of names helps, since the dump cannot know of an object that has no earlier counterpart.

These cures were thought through, and not built:

| cure | why not |
| --- | --- |
| Each later object in a schema of its own, which an older dump leaves alone | Writers insert into `tailblame.NAME`, and 0.8.0 reads that name. `DROP SCHEMA tailblame CASCADE` would also leave triggers behind, which would then fail every write. |
| Newer objects that go with an older one | A table goes with another only as its partition, and a function never does. |
| An event trigger that clears the schema as the dump drops it | It needs a superuser. |
| Keeping the schema out of dumps, as a member of an extension | The dump's triggers would then name functions that it lacks. |
| One table and one trigger function for all backends, so that a later set-up adds only triggers | This would work for new dumps. It is a new format with no way back to 0.8.0, it takes `tailblame.NAME` from writers, and the function must spell each key by dynamic SQL. |
| Each key's function in a schema of its own, with a constraint trigger that goes when the change table does | It cures a new key, and not a new change table. A constraint trigger cannot be replaced in place, so each set-up would block readers of the table too. |

A reader of 0.8.0 calls `tailblame.NAME_prune()`, so a new change table must add a function to that schema, and no older object can take a function with it. A cure therefore needs a layout that 0.8.0 cannot read.

The dump is unharmed, so no data is lost. With `psql --single-transaction`, the failed restore also leaves the tables as they were.

**Cost.** None.

**Test.** `HarmlessSetupTest.aDumpFromBeforeTheUpgradeLoadsOverTheDatabase`. `aDumpFromBeforeANewKeyWasWatchedLoadsOverTheDatabase` is expected to fail.
