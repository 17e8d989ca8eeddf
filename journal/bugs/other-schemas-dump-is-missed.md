# A Kafka feed missed a dump that was loaded in another MySQL schema than its URL's

**Found by** an independent, model-run test of the Kafka and database fixes. The URL ended in `/shop`, and the source read `catalog.prices`. After that table was dropped, made again and loaded, 175 of 175 reads gave the undone value.

**Cause.** `MysqlIdentity` listed only the tables of the URL's database. The server's counters showed [a `TRUNCATE` elsewhere](other-schemas-table-restore-is-missed.md), but not a table that was made again.

**Fix.** "Every table" now means every table that the user sees, outside the server's own schemas. `tables` takes `schema.table`, as it does for PostgreSQL.

**Rejected.** Counting `DROP TABLE` too, since each temporary table would then stop the feed.

**Cost.** A feed that lists no `tables`, and whose user has rights in other databases, checks their tables too. It drops its entries when one is made or dropped.

**Test.** `MysqlIdentityTest.aDumpThatIsLoadedInAnotherSchemaStartsAHistoryForFeedsThatMayReadIt`.
