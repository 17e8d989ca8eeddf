# A view that was swapped in by RENAME stayed stale

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** On MariaDB, 50 of 50 keys were stale for 11 to 18 s.

**Cause.** Renames were counted only if a watched table was partitioned.

**Fix.** They are always counted.

**Test.** `SealTest.aViewThatIsSwappedInByRenamingEndsTheEpoch`.

**Cost and limits.** Any `RENAME TABLE` drops the entries on MariaDB too.
