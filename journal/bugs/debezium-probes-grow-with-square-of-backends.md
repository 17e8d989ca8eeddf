# Each Debezium backend writes its own probes, and reads everyone's

**Found by** an independent, model-run test of the Kafka feeds. Twenty backends filled four cores.

**Cause.** Each feed has its own prober and consumer.

**Fix.** A process's feeds of one database share a `ProbeWriter`. Each still has its own consumer and its own look at the catalog, so the work grows with the backends and not with their square.

**Cost.** A feed can wait a round longer for the look that must follow another feed's probe.

**Test.** `DebeziumTest.twoFeedsOfOneProcessShareTheirProbes`.
