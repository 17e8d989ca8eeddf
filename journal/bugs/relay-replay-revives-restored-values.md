# A restarted Kafka reader brought back values that a restore had undone

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A feed had `value_versions`. Its database was restored, and its relay restarted within a minute. The undone values came back for 20 of 20 keys, until a spot check 6 to 38 s later.

**Cause.** A new reader replays the last minute as one batch. A server whose position was after the restore so got the records from before it, and their versions were the highest.

**Fix.** Records from before a reader's first probe only name their keys. [A later fix](late-record-revives-restored-value.md) extends that by 3 minutes.

**Cost.** After a reader starts, keys that changed in the last minute may be fetched once more.

**Test.** `DatabaseRestoreTest.aNewRelayReplaysNoValueThatARestoreUndid`.
