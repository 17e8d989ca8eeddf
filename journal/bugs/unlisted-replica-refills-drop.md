# A replica that had been taken off the list was still read

**Found by** a model-run test of the operator's tools.

**Showed as** After the manual's cure for a replica with wrong rows, 100 of 100 keys had those rows, even after a restart.

**Cause.** The edit waited for a restart, so the drop refilled the cache from that replica.

**Fix.** A replica is no longer read once it is off the list. Reopening the backend was rejected, since that would empty it on every server at once.

**Cost.** Its idle connections stay until the restart.

**Test.** `PostgresReplicaTest.aReplicaThatIsTakenOutOfUseIsSentNothing`.
