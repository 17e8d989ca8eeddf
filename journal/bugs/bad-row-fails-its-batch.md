# One bad row failed its whole batch

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 2,000 of 2,000 good keys failing beside one whose row broke a domain's check, with a new session for each page.

**Cause.** Only three classes of error were put down to a row.

**Fix.** The class no longer decides. If [some keys work](bad-rows-time-out-good-keys.md), or the query does with no keys, a row is at
fault. A timeout or a lack of resources fails the batch, as an overload.

**Cost.** A batch with a bad row is halved, at two round trips a step.

**Test.** `MigrationTest.anErrorOverOneRowFailsItAlone`.
