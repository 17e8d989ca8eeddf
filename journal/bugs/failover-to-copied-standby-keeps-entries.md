# A failover to a cold copy dropped no entries

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 500 of 500 keys serving a write that the promoted standby never had.

**Cause.** The copy had the slot and the statistics, and [the epoch outlasted a run of the server](pg-restore-behind-relay.md).

**Fix.** See there.

**Cost.** See there.

**Test.** `HistoryTest.aFailoverToAStandbyThatBeganAsAColdCopyStartsANewEpoch`.
