# Writes that MariaDB replicated from MySQL stayed stale

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 20 of 20 changed keys stale, with `log_slave_updates` off.

**Cause.** Unlogged replication was seen only by `gtid_slave_pos`, which MySQL's events do not move.

**Fix.** The feed stops, and names the setting, while a replication thread runs and logs nothing. The applier's `QUERY_ID` would show each transaction's start, but not a commit that comes seconds later.

**Cost.** A MariaDB primary with an idle applier has no lasting hits until `log_slave_updates` is on.

**Test.** `BinlogUnloggedTest.writesThatAreReplicatedAndNotLoggedResetEveryReader`.
