# Twenty backends' Kafka feeds made 68 logins a second

**Found by** an independent, model-run test of the fixes to the Kafka feeds. They kept 0.9 cores of the database busy.

**Cause.** Looks were shared only by feeds with the same tables, and [each source now gives its own](many-tables-stop-kafka-feed.md). It was never released.

**Fix.** One login for each URL and user surveys every feed's tables, and gives a mark for each. A feed's identity has only its own tables' marks, so one table's restore or misspelt name touches no other feed.
A query for each feed on a shared connection would have been a smaller change, but its round trips would add up at a distant database.

**Cost.** A feed that lists no tables makes the survey slow for the feeds that share it, if the database has thousands.

**Test.** `WatchedDatabaseTest`.

The shared survey of PostgreSQL's tables first had a subquery, whose estimated cost set off the JIT compiler at each login. With 3,000 tables it took 114 ms. As a join it takes 28 ms, against 11 ms before feeds shared it. `PostgresIdentityTest` checks its estimated cost.
