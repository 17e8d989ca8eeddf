# A new Kafka feed sent probes to consumers that did not expect them

**Found by** a model-run review of the limits that the manual excuses. A probe has a strange key and no value, which can stop a consumer.

**Cause.** Only the manual stood between a new feed and those consumers.

**Fix.** Before its first probe, a reading looks for groups with offsets in its topics. If there is one, the topic must show an earlier probe, or the feed must have `consumers_skip_probes`.

**Left.** Kafka does not show a consumer that commits no offsets, or a group that our user may not describe. Requiring the field of everyone would stop every feed that has a topic of its own.

**Cost.** Two requests at each start. With no field, a shared topic whose samples hold no probe, as after a day with no reader, needs the field before its feed starts.

**Test.** `ServiceEventsTest.noFirstProbeGoesToATopicThatOthersReadUntilTheySkipProbes`.
