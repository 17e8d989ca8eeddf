# One overlong key made a batch read the whole table

**Found by** an independent, model-run test of faults that other projects have reported.

**How it showed.** One page read three million rows, and other lookups timed out.

**Cause.** The optimizer drops the index for a list with a value that the index cannot hold.

**Fix.** `KeyColumn` sends numbers as numbers, and sends no key that the column cannot hold. Each result shows whether the type has changed. On MySQL, a prefix index gets one key in each statement.

**Test.** `RowFetchTest.junkInABatchHidesNoRowAndCausesNoScan`.

**Cost and limits.** One more statement at a source's first fetch, or two on MySQL. A prefix index behind a view is not noticed.
