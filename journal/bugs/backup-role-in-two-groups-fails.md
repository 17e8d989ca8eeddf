# A backup role that read the tables through two groups lost its dumps

**Found by** an independent, model-run test of the fixes to PostgreSQL's set-up. Its `pg_dump` failed after the set-up.

**Cause.** The first fix considered only roles that a table's owner or grants name.

**Fix.** Members of groups are considered too, after their groups.

**Cost.** None.

**Test.** `HarmlessSetupTest.aRoleThatReadsEveryTableByWayOfTwoGroupsCanStillDump`.
