# With Debezium, a kept cache skipped writes after Kafka was restored

**Found by** an independent, model-run test of the Kafka feeds. 96 of 96 reads were stale.

**Cause.** A restored topic uses its offsets again.

**Fix.** Positions hold a hash of the last probe, in `ProbePlaces`, which all Kafka feeds now share.

**Cost.** Up to 1 MB for each feed.

**Test.** `DebeziumSimulationTest.aPositionFromBeforeKafkaWasRestoredIsResetOnceItsOffsetIsUsedAgain`.
