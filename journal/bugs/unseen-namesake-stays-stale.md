# A table that the app read after SET ROLE was not seen as a namesake

**Found by** an independent, model-run test of the fixes to Spring's managers and write-through caches.

**Showed.** 38 of 38 reads were stale.

**Cause.** The search counted only tables that the login itself may read.

**Fix.** It counts those of every role that the login may take.

**Test.** `AppSetupsTest.aNamesakeCountsOnceTheLoginMayTakeARoleThatReadsIt`.
