# A database that hides its activity failed every lookup

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 400 of 400 lookups failing, with no pooler, where `pg_stat_get_activity` had been revoked.

**Cause.** A [fix for a pooler's leftover settings](other-clients-set-local-changes-values.md) asked on every connection when its session had begun.

**Fix.** That fix is undone.

**Cost.** The bugs that it fixed are open.

**Test.** `BystanderTest.aDatabaseThatHidesItsActivity`.
