# Dumps that restore the same with our tables

## The problem

Our tables are in the user's database, so they are in its dumps. Restores had been fixed one form at a time. `RestoreTest` now runs seven forms on PostgreSQL 15 and 18: with no table of ours, with each kind of change table, after a later set-up, and with the replicas' heartbeat. An administrator sets up, and the tables' owner restores.

On 0.9.0, 64 of the 68 runs that have our tables, and are not expected to fail, failed. Many of those failed only because the restorer did not own our tables.

The forms are a whole dump into an empty database, `--clean`, an archive with `--clean --if-exists`, one table, and rows alone by `COPY`, by `INSERT` and with `--disable-triggers`.

## The rules that came of it

- A set-up adds nothing to a schema that an older dump may drop, and removes nothing that such a dump drops by name. So the head's former key left its name to a `CHECK`.
- No row of ours may conflict with its own copy.
- Whoever owns the user's tables owns ours.

For the head row, a trigger that skips the copy was the first idea. `--disable-triggers` is common with rows alone, and turns that off. So the head has no key. The heartbeat and Debezium's probe need theirs, so [a check makes room](bugs/restore-without-triggers-fails-over-heartbeat.md).

## What is open

| case | what was considered |
| --- | --- |
| The schema `tailblame` gains a table | Writers, Debezium's topics and 0.9.0 name these tables, so they cannot move. Only a superuser can make a dump skip a schema, and the dump then cannot make it. |
| A watched table is renamed, and a `--clean` dump is to undo that | The trigger stays on a table that the dump does not know, and holds its function. A constraint trigger `FROM` a view in the function's schema would go when the dump drops that view. But it cannot be replaced in place, so each change of key would block readers, and 0.9.0's SQL would fail on it. It was not built. |
| A watched table has partitions | Only a superuser can restore an event trigger. |

Rows alone also cannot be loaded into a database that lacks our tables, as with any table.
