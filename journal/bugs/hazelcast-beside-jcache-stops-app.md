# A JCache app that had a HazelcastInstance did not start

**Found by** an independent, model-run test of the fixes to how Spring's own caches get puts and evictions.

**Showed.** The app stopped. With the manager that the refusal asked for, none of 20 puts was saved. It was never released.

**Cause.** [The refusal](boots-hazelcast-loses-puts.md) overlooked that Spring Boot prefers `Cache` beans, and then JCache, to a grid's manager.

**Fix.** An app that sets no `spring.cache.type` gets that refusal only if it has neither. The refusal of a JCache provider that may join a cluster still applies, even beside `Cache` beans.

**Test.** `WriteThroughTest.aHazelcastInstanceStopsTheAppOnlyIfSpringBootPrefersNothingElse`.
