# One negative key hid large unsigned ids

**Found by** an independent, model-run test of faults that other projects have reported.

**How it showed.** On MySQL, nine of 20 rows were "not found".

**Cause.** With one unfit number in the list, MySQL missed the ids from 2^63 up.

**Fix.** `KeyColumn` sends numbers as numbers, and sends no key that the column cannot hold. Each result shows whether the type has changed.

**Test.** `RowFetchTest.junkInABatchHidesNoRowAndCausesNoScan`.

**Cost and limits.** One more statement at a source's first fetch, or two on MySQL.
