# The search for namesakes took a core of the database

**Found by** an independent, model-run test of the fixes to how Spring's own caches get puts and evictions.

**Showed.** With 2,000 roles and 100 unreadable namesakes, one idle instance took about 1 of PostgreSQL's cores, and 0.18 with no roles. It was never released.

**Cause.** [The search](unseen-namesake-stays-stale.md) tried each of the login's roles on each table.

**Fix.** It asks whether the login is a member of a table's grantees, of a superuser, or of `pg_read_all_data`.

**Test.** `NamesakesTest.theSearchDoesNotTryEachRoleOnEachTable`. `aTableCountsIfAnyRoleOfTheLoginMayReadIt` passes with both queries.
