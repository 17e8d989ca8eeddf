# Puts were lost if Spring Boot would have made a grid's manager

**Found by** an independent, model-run test of the fixes to Spring's managers and write-through caches.

**Showed.** None of 20 confirmed puts was saved.

**Cause.** Caffeine stood in for Hazelcast's manager, whose map wrote through.

**Fix.** Such an app stops at its start, with the cure. So does one on Infinispan.

**Cost.** It must declare the manager, or set `spring.cache.type=caffeine`.

**Test.** `WriteThroughTest.aGridThatSpringBootWouldHaveManagedStopsTheApp`.
