# A broker's crash let first probes reach other consumers

**Found by** an independent, model-run test of the fixes to the Kafka feeds. 198 probes were sent in 27 s.

**Cause.** `OtherConsumers` takes any error in listing groups or offsets for there being none.

**Fix.** **Open, and not tried.** Only a refused right should be passed over.

**Test.** None yet.
