# A service's replication feed renewed an old primary's values

**Found by** a model-run test of the feeds. A service that left the old primary 1.5 s after a failover had its values served with no limit.

**Cause.** The feed started its new epoch at once. Other feeds give the source 2 s.

**Fix.** As a separate feed, it starts no server afresh for the first 2 s of a history.

**Cost.** Entries last under 2 s for that much longer after a start or a failover.

**Test.** `SeparateReplicationTest.noServerStartsInANewHistoryWhileItsServiceMayStillReadAnOldPrimary`.
