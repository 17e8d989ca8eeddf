# Each Debezium backend writes its own probes, and reads everyone's

**Found by** an independent, model-run test of the Kafka feeds. Twenty backends filled four cores.

**Cause.** Each feed has its own prober and consumer.

**Fix.** A process's feeds of one database share a `ProbeWriter`. Each still has its own consumer and its own look at the catalog, so the work grows with the backends and not with their square.

**Cost.** A feed can wait a round longer for the look that must follow another feed's probe.

**Still open.** On quiet cores, twenty backends on two relays wrote 19 probes a second, and Kafka sent 5.9 MB/s. The finder's script allows 5. A cure needs the feeds to share a consumer too, which was not tried, and has no test.

**Test.** `DebeziumTest.twoFeedsOfOneProcessShareTheirProbes`.
