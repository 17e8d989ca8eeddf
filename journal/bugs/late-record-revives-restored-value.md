# A Kafka record that arrives after a restore brings the undone value back

**Found by** an independent, model-run test of [the fix for replayed records](relay-replay-revives-restored-values.md).

**Showed as** 20 of 20 keys with a value that the database did not hold, for all 15 s that were watched. Ten had been written again since the restore. It takes `value_versions`, and a producer that is held up across the restore.

**Cause.** Only records from before a reader's first probe lose their values. A later one has a higher version than the restored row, so servers take it.

**Open.** No fix has been tried. After a restore that the reader has seen, records could only name their keys for some minutes, past a producer's `delivery.timeout.ms`. A reader that starts after the restore would have to do that at every start.

**Test.** `DatabaseRestoreTest.aLateRecordBringsBackNoValueThatARestoreUndid` is expected to fail.
