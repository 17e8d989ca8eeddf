# A watch missed the schemas that the app chose for its tenants

**Found by** an independent, model-run test of the cache annotations, as a lead.

**Showed.** A method that called `setSchema` kept its old value after a write to its tenant's table.

**Cause.** A watched table with no schema was doubted only if it was found in `public`. One that the pool's own schema or `connection-init-sql` led to was trusted.

**Fix.** Any namesake that the user may read keeps the cache under 2 s, until `watch` names the schemas. Two deployments that watch two schemas through one change table were tried too, and were not stale.

**Cost.** An app with a namesake that it never reads must write its table's schema. On MySQL, a table in another database is [one that the watch omits](incomplete-watch-is-trusted.md).

**Test.** `AppSetupsTest.aWriteInASchemaThatTheAppChoosesForATenantIsSeen` and `deploymentsInTwoSchemasThatShareAChangeTableEachSeeTheirWrites`.
