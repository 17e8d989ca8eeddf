# An embedded Debezium feed could probe an old primary for 30 s

**Found by** a model-run reading of the code, for twins of the JVM's DNS cache. It was not shown with a real failover.

**Cause.** Each probe logs in, to see where the URL leads. The driver looked the name up in the JVM's cache. If the old primary and its connector ran on, the probes still came back.

**Fix.** The feed watches the name as the sources do, and gives the driver the spelling that was last looked up. The PostgreSQL source now uses the same resolver. For Kafka's brokers that [at first made things worse](embedded-feed-stays-with-old-kafka.md).

**Cost.** One more lookup a second in an app that caches names.

**Test.** `ProbeTableTest.aLoginGetsPastTheJvmsCacheOfItsName`, `DatabaseUrlTest`.
