# Twenty backends' Kafka feeds made 68 logins a second

**Found by** an independent, model-run test of the fixes to the Kafka feeds. They kept 0.9 cores of the database busy.

**Cause.** Looks are shared only by feeds with the same tables, and [each source now gives its own](many-tables-stop-kafka-feed.md).

**Fix.** **Open, and not tried.** One login for each URL and user should read every feed's tables.

**Test.** `WatchedDatabaseTest.feedsOnDifferentTablesShareTheirLogins`, which is expected to fail.
