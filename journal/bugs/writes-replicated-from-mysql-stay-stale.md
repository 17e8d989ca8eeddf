# Writes that MariaDB replicated from MySQL stayed stale

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 20 of 20 changed keys stale, with `log_slave_updates` off.

**Cause.** Unlogged replication was seen only by `gtid_slave_pos`, which MySQL's events do not move.

**Fix.** While a replication thread runs and logs nothing, each channel's committed place in its primary's log is part of the epoch. The first fix stopped the feed there, which cost a primary with an idle applier all its lasting hits. The applier's `QUERY_ID` needs no new right, but does not show a commit that comes seconds after its last row.

**Cost.** Such a server needs `SLAVE MONITOR`, which the printed SQL now grants, and one more statement a round.

**Test.** `BinlogUnloggedTest.writesThatMariaDbReplicatesFromMysqlAndDoesNotLogResetTheFeed`.
