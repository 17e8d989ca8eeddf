# Restarting one relay while Debezium was stopped dropped every entry

**Found by** an independent, model-run test of the Kafka feeds. 100 of 100 unchanged keys were fetched again.

**Cause.** The new relay started its log in the backlog, while the other was catching up.

**Fix.** A log starts at a prompt probe, or once the connector has shown that it is always slow.

**Cost.** A new feed starts after the backlog.

**Test.** `DebeziumSimulationTest.aNewRelayResetsNobodyWhileItReadsAStoppedConnectorsBacklog`.
