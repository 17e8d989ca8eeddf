# Refreshing a materialized view that a report joined to a watched table dropped every entry

**Found by** an independent, model-run test of the fixes to PostgreSQL's feeds. Three refreshes made 150 fetches of 50 unchanged keys. This was never released.

**Cause.** The new catalog version took the row version of every table that a watched table's views use, and `REFRESH` and `TRUNCATE` change that.

**Fix.** Those tables count only by their definitions.

**Cost.** None.

**Test.** `ChangeTableTest.aMigrationThatChangesNoValueResetsNothing`.
