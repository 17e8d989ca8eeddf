# A dump from before the upgrade failed to restore, after it had dropped the app's tables

**Found by** an independent, model-run test of upgrades. It was never released.

**Showed as** "cannot drop schema tailblame" from a `pg_dump --clean` that was loaded with `ON_ERROR_STOP`, which left 0 of the app's 2 tables.

**Cause.** A trigger function's name has a hash of its key's expression, and that expression had changed since 0.7.0. The dump drops the old name, and then the schema with no `CASCADE`.

**Fix.** The function has the name that 0.7.0 gave it.

**Open.** A change table, or a new key in `watch`, that is set up after the dump does the same. So does a new object in any schema that a dump drops. No choice of names helps, since the dump cannot know of an object that has no earlier counterpart.

**Cost.** None.

**Test.** `HarmlessSetupTest.aDumpFromBeforeTheUpgradeLoadsOverTheDatabase`. `aDumpFromBeforeANewKeyWasWatchedLoadsOverTheDatabase` is expected to fail.
