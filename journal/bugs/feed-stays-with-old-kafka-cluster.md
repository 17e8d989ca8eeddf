# A feed vouched from the old Kafka cluster after its name moved

**Found by** an independent, model-run test of the Kafka feeds. 274 of 274 reads were stale.

**Cause.** It connected again only when probes stopped.

**Fix.** It also does so when a broker's name loses an address.

**Cost.** A name whose addresses rotate causes reconnections.

**Test.** `TopicReadingTest.aHealthyFeedConnectsAgainWhenItsBrokersNameMoves`.
