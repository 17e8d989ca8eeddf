# A name that rotated among one cluster's brokers stalled Kafka feeds

**Found by** an independent, model-run test of the feeds. 100 unchanged keys were fetched 1,255 times in 40 s. It was never released.

**Cause.** To [follow a name to a new cluster](feed-stays-with-old-kafka-cluster.md), a feed closed its clients whenever the name lost an address.

**Fix.** A new client asks on the side. The feed connects again only if the brokers or the topics' ids differ, or if a broker's own name moves.

**Cost.** One login for each change of the name, which holds up that round's probe.

**Test.** `TopicReadingTest.aNameThatRotatesAmongOneClustersAddressesCostsNoConnection`.
