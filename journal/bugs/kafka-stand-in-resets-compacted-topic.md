# A new reader took a transaction's marker for compaction

**Found by** a model-run test of the feeds. When stand-ins took over, 100 of 100 unchanged keys were fetched again.

**Cause.** A gap in the offsets counts as compaction if the reader has been away for longer than the topic keeps records. A reader that is replaying has no evidence yet, so it had been away for ever.

**Fix.** A gap is also harmless if the last probe before it is too new for compaction, with a minute to spare for other clocks.

**Cost.** None. A topic that keeps records for under two minutes can still reset a new reader.

**Test.** `TopicReadingTest.aNewReaderTakesNoGapForCompactionWhileItsRecordsAreTooNewForThat`.
