# A Kafka record that arrives after a restore brings the undone value back

**Found by** an independent, model-run test of [the fix for replayed records](relay-replay-revives-restored-values.md).

**Showed as** 20 of 20 keys with a value that the database did not hold, for all 15 s that were watched. Ten had been written again since the restore. It takes `value_versions`, and a producer that is held up across the restore.

**Cause.** Only records from before a reader's first probe lost their values. A later one has a higher version than the restored row, so servers took it.

**Fix.** Records only name their keys for 3 minutes after a reading's first probe. That is a Java producer's default `max.block.ms` and `delivery.timeout.ms` together. Every reading waits, since a restore may have come just before it began.
With `restores_announced`, a record that names every key starts the wait again, in every partition. A record whose timestamp is from before the wait began never carries its value, which covers a producer that retries for longer.

**Open.** A record that is first sent after the restore, and arrives after the wait. With `LogAppendTime`, so is any record that arrives after the wait.
No wait closes that. Take two histories with one restore. In one, a writer commits version 2 before the restore, and is paused before it sends. In the other, it commits version 2 after the restore.
Both send the same record at the same time, and the database has the same identity. Only reading the row tells them apart, and that is the fetch which a carried value exists to save.

**Rejected.** The timestamp alone, which costs nothing. It misses a service that sends a record again after a failure, as that record has a new timestamp.

**Cost.** For 3 minutes after a relay starts, or its database restarts, changed keys are fetched as if there were no `value_versions`.
The audit's `event-values` must wait as long before it counts fetches. Its relays restart too often for any value to be carried during its faults, which an independent, model-run review found to be less strict. So the trial then repeats the faults that leave values carried. Only `DatabaseRestoreTest` restores the database while they are.

**Test.** `DatabaseRestoreTest.aLateRecordBringsBackNoValueThatARestoreUndid` and `LateRecordsTest`, whose `anUndoneWriteWhoseRecordIsFirstSentMinutesLaterCarriesNoValue` is expected to fail.
