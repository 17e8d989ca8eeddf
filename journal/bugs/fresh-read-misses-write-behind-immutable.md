# A kept plan held the result of an IMMUTABLE function

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 75 of 100 fresh reads missing the write before them, when the query called an `IMMUTABLE` function that reads a table.

**Cause.** The planner folds such a call into a constant, and the prepared plan was discarded only every 250 ms. The same plan also kept
what its names meant, which the manual excused.

**Fix.** No fetch is prepared any more. That deleted the timer for plans, the second statement and the special case for `'now'`. Only our
own check of the session stays prepared, on direct connections.

A busy connection [now keeps a plan again](../miss-cost.md#keeping-postgresqls-plan), but dates its values by that plan, so a fresh read never uses one.

**Tried and failed.** Nothing was built and dropped. A prepared statement with custom plans was considered: it calls the function again, but
does not look names up again.

**Cost.** Microseconds of the database's processor time for one batch by primary key, from `/proc/PID/schedstat`. PostgreSQL 15, 1,500
batches, one run each on two cores of a busy machine. `bytea` now always travels as hex.

| keys | direct, before | direct, now | PgBouncer, before | PgBouncer, now |
| --- | --- | --- | --- | --- |
| 1 | 54 to 87 | 461 to 512 | 422 to 424 | 784 to 833 |
| 16 | 90 | 380 | 692 | 910 |
| 128 | 326 | 874 | 1,298 | 1,662 |

These figures include [the check of the user's defaults](changed-role-default-serves-old-schema.md).

**Test.** `PlanTest.aFunctionThatIsFalselyImmutableIsCalledAfresh` and `aTableThatTakesOverANameShowsAtOnce`.
