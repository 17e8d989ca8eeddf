# A paused relay kept its epoch through a restore

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 500 of 500 undone values being served as hits.

**Cause.** As in the first report, [the epoch outlasted a run of the server](pg-restore-behind-relay.md).

**Fix.** See there.

**Cost.** See there.

**Test.** `HistoryTest.aRestoreStartsAnEpochThatNoRelayHasBeenIn`.
