# A broker's crash let first probes reach other consumers

**Found by** an independent, model-run test of the fixes to the Kafka feeds. 198 probes were sent in 27 s.

**Cause.** `OtherConsumers` took any error in listing groups or offsets for there being none.

**Fix.** Only a refused right to describe a group is passed over. After any other error, the feed starts only if each topic has had probes. The run that found this now sends none.

**Cost.** A topic's first probe waits until every listed broker answers. A group that has no coordinator at all is in no broker's list, so it is still unseen.

**Test.** `OtherConsumersTest.whileACoordinatorIsDownOnlyATopicThatHasHadProbesGetsMore`.
