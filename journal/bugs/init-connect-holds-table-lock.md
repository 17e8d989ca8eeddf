# With autocommit off in init_connect, a fetch kept its table's lock

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** An `ALTER TABLE`, and a write behind it, waited until the cache was killed.

**Cause.** The driver trusts a flag that is sent before `init_connect` runs.

**Fix.** Each session sets `autocommit` itself.

**Test.** `RowFetchTest.aFetchKeepsNoLockThoughTheServerTurnsAutocommitOff`.

**Cost and limits.** None.
