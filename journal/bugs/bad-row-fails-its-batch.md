# One bad row failed its whole batch

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 2,000 of 2,000 good keys failing beside one whose row broke a domain's check, with a new session for each page.

**Cause.** Only three classes of error were put down to a row.

**Fix.** The class no longer decides. After an error the query is examined with no keys. If that works, a row is at fault, and the batch is
halved until it is found. A timeout or a lack of resources fails the batch, as an overload.

**Cost.** Two short transactions for a batch with a bad row.

**Test.** `MigrationTest.anErrorOverOneRowFailsItAlone`.
