# The example service kept its epoch through a restore

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 14,200 of 14,200 reads stale behind a relay, after `reviews.py` was restored from a backup.

**Cause.** The example kept its epoch in its database, so a restore reused positions, and the relay [hid the reset](relay-swallows-reset.md).

**Fix.** The example takes a new epoch at each start, and whenever another program has written to its database, as a restore in place does. The protocol's page says to keep the epoch out of backups.

**Cost.** A restart of the example drops its entries.

**Test.** `ReviewsRestoreTest`.
