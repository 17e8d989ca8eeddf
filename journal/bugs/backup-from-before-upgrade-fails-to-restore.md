# A dump from before the upgrade failed to restore, after it had dropped the app's tables

**Found by** an independent, model-run test of upgrades. It was never released.

**Showed as** "cannot drop schema tailblame" from a `pg_dump --clean` that was loaded with `ON_ERROR_STOP`, which left 0 of the app's 2 tables.

**Cause.** A trigger function's name has a hash of its key's expression, and that expression had changed since 0.7.0. The dump drops the old name, and then the schema with no `CASCADE`.

**Fix.** The function has the name that 0.7.0 gave it.

**A later set-up did the same.** A change table, or a new key in `watch`, that is set up after the dump is a new object in a schema that the dump drops. A reader of 0.8.0 calls `tailblame.NAME_prune()`, and its writers insert into `tailblame.NAME`, so in that layout a new change table must add a function to the schema. A function is never dropped along with an older object that an ordinary user can make. So no cure keeps those names.

**Second fix: a layout in which no set-up adds to an older schema.** A change table that is named `tailblame_NAME.changes` has that schema to itself, with a fixed set of objects. Each trigger's function has a schema of its own. An older dump knows nothing of a newer schema, and leaves it alone. The name picks the layout, so a fleet adopts it by an edit of its file once 0.8.0 has gone, and the name in the file is the name that writers insert into.

Two details came of trying cases:

- A function is for one table and key. If a newer table shared an older function, the dump could not drop that function.
- `DROP SCHEMA ... CASCADE` of the change table no longer takes the triggers with it. So the function first checks that the change table exists, and a forgotten trigger fails no write.

**Open** for plain names, and between the replicas' heartbeat and Debezium's probe tables, which share the schema `tailblame` and whose names 0.8.0 also reads.

These other cures were thought through, and not built:

| cure | why not |
| --- | --- |
| The new layout under the old names | Writers insert into `tailblame.NAME`, and 0.8.0 reads that name. It also refuses a trigger function with any other body, so the check that makes a forgotten trigger harmless could not be added. |
| One function for each change table, which branches on the table | A newer table's trigger would depend on that older function. A constraint trigger would go with the change table, but whoever adds a partition would then need the right to put triggers on the change table. |
| Newer objects that go with an older one | A table goes with another only as its partition, and a function never does. |
| An event trigger that clears the schema as the dump drops it | It needs a superuser. |
| Keeping the schema out of dumps, as a member of an extension | The dump's triggers would then name functions that it lacks. |
| One table and one trigger function for all backends, so that a later set-up adds only triggers | This would work for new dumps. It is a new format with no way back to 0.8.0, it takes `tailblame.NAME` from writers, and the function must spell each key by dynamic SQL. |
| Each key's function in a schema of its own, with a constraint trigger that goes when the change table does | It cures a new key, and not a new change table. A constraint trigger cannot be replaced in place, so each set-up would block readers of the table too. |

The dump is unharmed, so no data is lost. With `psql --single-transaction`, the failed restore also leaves the tables as they were.

**Cost.** The new layout has a schema for each watched table, and one more catalog lookup in each trigger.

**Test.** `HarmlessSetupTest.aDumpFromBeforeTheUpgradeLoadsOverTheDatabase`. `aDumpLoadsOverALaterSetUpOfAChangeTableInItsOwnSchema` covers the new layout. `aDumpFromBeforeANewKeyWasWatchedLoadsOverTheDatabase` has a plain name, and passes [since a later fix](older-dump-fails-over-own-schema.md).
