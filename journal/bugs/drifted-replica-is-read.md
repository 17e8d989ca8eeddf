# A replica that an administrator had written to was read

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 100 of 100 keys with a value that the primary never had. Another test found that `replicate_events_marked_for_skip` was not counted as a filter.

**Cause.** A heartbeat shows only lag, and only some filters were checked.

**Fix.** Each reading of a heartbeat also checks that the replica's own GTIDs are as they were. If they have changed, the replica is left, unless the primary has them too. Marked events and ignored server ids count as filters.

**Tried and failed.** Refusing any GTID that the primary lacks would refuse most replicas, which have a few from their set-up, as our own tests' replicas do. Counting those only where clients had written rows failed too: both servers count replicated rows in `Com_insert` and `Com_update`, so sound replicas were refused. The first version also kept one set of GTIDs for each URL, and an independent test saw two sound replicas behind a balancer accuse each other. It is now kept for each server.

**Open.** A write from before the cache server started is not seen, and nor is a filter that has been removed.

**Cost.** Any logged statement on a replica, such as `FLUSH PRIVILEGES`, sends its misses to the primary until the cache servers restart.

**Test.** `DriftedReplicaTest.aReplicaIsLeftOnceAnAdministratorWritesToIt` and two rows of `MysqlReplicaTest.aFilterOfMariaDbsIsRefused`. `DriftedReplicaTest.aReplicaThatWasWrittenToBeforeTheSourceStartedIsNotRead` and `aReplicaThatSkippedAWriteUnderAFormerFilterIsNotRead` are expected to fail.
