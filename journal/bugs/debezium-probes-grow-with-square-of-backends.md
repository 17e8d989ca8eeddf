# Each Debezium backend writes its own probes, and reads everyone's

**Found by** an independent, model-run test of the Kafka feeds. Twenty backends filled four cores.

**Cause.** Each feed has its own prober and consumer.

**Fix.** **Open, and not tried.** A process's feeds of one connector should share a reader.

**Cost.** None yet.

**Test.** `DebeziumTest.twoFeedsOfOneProcessShareTheirProbes`.
