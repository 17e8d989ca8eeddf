# Two databases shared an epoch

**Found by** an independent, model-run test of the operator's tools.

**Showed as** 13,490 of 21,600 reads stale, after a copy was renamed into place and the original renamed back.

**Cause.** A copy made from a template has the same catalog rows, and nothing else in the epoch named the database.

**Fix.** Its OID is now in [the epoch](pg-restore-behind-relay.md).

**Cost.** None.

**Test.** `HistoryTest.aCopyThatTakesOverTheDatabasesNameHasItsOwnEpoch`.
