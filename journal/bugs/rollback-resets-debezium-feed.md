# A write that was rolled back reset a Debezium feed

**Found by** an independent, model-run test of the fixes to the Kafka feeds. Four failed inserts made 50 unchanged keys take 400 fetches. It was never released.

**Cause.** The [check for a table that is left out](debezium-settings-hide-writes.md) used counts that include rows which were rolled back.

**Fix.** At first, a count that only a commit raises had to change too. The feed now reads no statistics at all.

**Test.** None, since that check is gone.
