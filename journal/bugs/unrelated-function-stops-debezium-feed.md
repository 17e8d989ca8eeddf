# An unrelated function stopped Debezium's feed until each table was written

**Found by** a model-run test of this release's fixes, before it was released. Entries would then last under 2 s until the next write to each watched table.

**Cause.** The sum of functions was part of the history, whose end starts a new reading. That must prove again that each table is captured.

**Fix.** Functions and other tables' partitions start only an epoch, as a reload does.

**Cost.** None.

**Test.** `ProbeTableTest.aNewFunctionStartsAnEpochButEndsNoReading`.
