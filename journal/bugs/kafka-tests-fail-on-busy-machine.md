# Two Kafka tests failed on a busy machine

**Found by** model-run builds. Both faults were in the tests.

**Cause.** `DebeziumTest.aReloadResetsTheFeedWhichGoesOnWithNoNewWrite` rewrote up to 7,000 rows at each poll, only to show that the table is captured, and so buried the connector. `BrokerFaultTest` once waited 33 s for a partition. Its cut silences open connections for good. A broker that had once changed a partition's replicas, as it does under load, kept such a connection to its controller, and waited out Kafka's default of 30 s at its next change.

**Fix.** The first writes one row. The second's brokers give that connection 2 s, like their others. With the earlier change forced, the wait was 32.2 s before and 5.1 s after.

**Cost.** None. No assertion or limit changed.

**Test.** Those two.
