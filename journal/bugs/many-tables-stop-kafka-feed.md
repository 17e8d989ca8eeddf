# Checking thousands of tables for a restore loaded the database

**Found by** an independent, model-run test of the fixes to the Kafka feeds. With 3,000 tables, one reader kept half a core of MariaDB busy. It was never released.

**Cause.** A feed that borrowed its source's login checked every table, five times a second.

**Fix.** It checks only the source's `table`.

**Cost.** A service or a `query` may read any table, so those still pay for every table unless the feed lists `tables`.

**Test.** `DatabaseRestoreTest.aDatabaseSourceLendsItsLoginAndAServiceWithNoneShowsTheCure`.
