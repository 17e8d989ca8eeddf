# The replication feed's proof made PostgreSQL abort a migration

**Found by** an independent, model-run test of the connectors. The second of two migrations deadlocked in 3 of 3 tries.

**Cause.** The proof held one table, and waited 10 s for the next.

**Fix.** It waits 0.5 s, and tries again.

**Cost.** None.

**Test.** `CatalogTest.aProofThatMeetsAMigrationsLockLetsGoOfItsOwn`.
