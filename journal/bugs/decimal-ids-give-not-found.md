# Neighbouring DECIMAL ids were "not found"

**Found by** an independent, model-run test of faults that other projects have reported.

**How it showed.** On MariaDB, nine of ten rows were "not found".

**Cause.** Keys were sent as text, and compared as doubles.

**Fix.** `KeyColumn` sends numbers as numbers, and sends no key that the column cannot hold. Each result shows whether the type has changed.

**Test.** `RowFetchTest.junkInABatchHidesNoRowAndCausesNoScan`.

**Cost and limits.** One more statement at a source's first fetch, or two on MySQL.
