# A dump's rows stayed stale where MySQL kept no digests

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 300 of 300 keys stale 20 s after a load, with `performance_schema` off.

**Cause.** The fallback on counts of `LOCK TABLES` applied only once digests had been lost. With the schema or its digests off, nothing was counted at all.

**Fix.** The reader runs a statement of the dump's own kind, and believes the digests only if they count it. Otherwise `LOCK TABLES` and `ALTER TABLE` both count as loads, which also covers `--skip-add-locks`. Renewing nothing on such a server was rejected, since small hosted servers have the schema off by default.

**Open.** There, a dump of rows alone that was made with `--compact` is missed. So is any other loader that turns logging off, on every server.

**Cost.** On such a server, any lock or alteration of any table drops the entries.

**Test.** `BinlogDumpTest.aDumpIsSeenThoughNoDigestCountsIt`. `aWriteOfAnotherLoaderThatTurnsLoggingOffIsSeen` is expected to fail.
