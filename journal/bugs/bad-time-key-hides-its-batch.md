# One key that is no time made its whole batch "not found"

**Found by** an independent, model-run test of the connectors, on real processes.

**Showed as** 20 of 20 rows "not found" on MySQL, beside the key `undefined`.

**Cause.** MySQL gives a warning and no rows for a list with an invalid `TIME`. Keys were screened only for numbers and lengths. The same test's fuzzing found no such fault in the other types.

**Fix.** A key that is no time is not sent.

**Cost.** None.

**Test.** `RowFetchTest.aKeyThatIsNoTimeHidesNoOtherRowOfItsBatch`.
