# An app that picked its tenant on the connection could not write

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 20 of 20 writes after `SET LOCAL ROLE` or `setCatalog` rolled back.

**Cause.** The insert ran under the tenant's role, or in the tenant's database.

**Fix.** On PostgreSQL it runs under the login's role, and puts the app's role back. On MySQL it names its database.

**Cost.** Four short statements more on PostgreSQL, in the insert's round trip.

**Test.** `BesideCaffeineTest.aTenantsRoleCarriesItsEvictionAndStillHoldsAtTheCommit`, `aTenantsDatabaseCarriesItsEviction`.
