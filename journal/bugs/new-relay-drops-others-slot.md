# A relay that started during a restart dropped another relay's slot

**Found by** an independent, model-run test of leads from earlier reviews.

**Showed as** all entries being dropped at a clean restart of PostgreSQL, which they were then meant to survive.

**Cause.** After a restart every slot is idle. The new relay took one, could not prove its history, and dropped it.

**Fix.** The promise was unsound, and is withdrawn: [no slot is resumed in a later run](pg-restore-behind-relay.md), so the dropped slot is
of no use to its owner either. Entries are still dropped in this case, and now in every restart.

With no restart, a new relay may take another's idle slot and read on from it. Its owner then waited 12 s for it, and now makes a new one at
once. Backends with the same source likewise end with a slot each.

**Cost.** See there.

**Test.** `RestartTest.aCleanRestartOfPostgresMovesEveryRelayToOneNewEpoch` and `aRelayWhoseSlotWasTakenDoesNotWaitForIt`.
