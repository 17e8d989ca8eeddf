# A few bad rows timed out most good keys

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 79% of good keys timing out, when one row in 50 divided by zero and the database was 5 ms away.

**Cause.** A failed batch was halved again and again on one connection, at two round trips a step.

**Fix.** `BadRows` does the halving inside the database, in one PL/pgSQL block, and the other keys are then fetched together. Keys with
several rows are named by the first result. Halving remains for a user who may not use PL/pgSQL.

**Cost.** A batch with bad rows takes four round trips, and its rows are worked out a few times. A pooler's session loads PL/pgSQL.

**Test.** `MigrationTest.severalBadRowsCostTheirBatchFewRoundTrips`.
