# A Debezium feed used up PostgreSQL's connections behind a lock

**Found by** an independent, model-run test of the Kafka feeds. Two relays went from 2 to 23 sessions in 66 s.

**Cause.** Only the client timed out, and a waiting session does not notice a closed socket.

**Fix.** The probes, the heartbeat and the change table's reader share `PostgresCatalog.transaction`, which has the server end each wait.

**Cost.** A lock on our own table for over 0.5 s makes the feed reconnect.

**Tests.** `ProbeTableTest.aProbeWaitsForNoLockOnTheUsersTables`, and `ProbeTableTest.aProbeThatMeetsALockOnItsOwnTableLeavesNoSessionWaiting`.
