# A few bad rows timed out most good keys

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 79% of good keys timing out, when one row in 50 divided by zero and the database was 5 ms away.

**Cause.** A failed batch was halved again and again on one connection, at two round trips a step.

**Fix.** `KeyByKey` runs the query for each key inside one PL/pgSQL block, and returns the values and the errors together. Keys with several
rows are named by the first result. Halving remains for a user who may not use PL/pgSQL.

**Tried and failed.** A block that only searched for the bad keys, which [was too slow for a slow
query](bad-row-search-times-out-slow-query.md).

**Cost.** A batch with bad rows takes three round trips, and a plan for each key. A pooler's session loads PL/pgSQL.

**Test.** `MigrationTest.severalBadRowsCostTheirBatchFewRoundTrips`.
