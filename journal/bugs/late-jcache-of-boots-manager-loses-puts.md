# A late JCache in Spring Boot's manager lost its puts

**Found by** an independent, model-run test of the fixes to Spring's managers and write-through caches.

**Showed.** None of 20 confirmed puts was saved.

**Cause.** [The first fix](late-jcache-loses-puts.md) overlooked that a customizer can keep the manager.

**Fix.** A missing name is also looked for again if the app has a customizer.

**Test.** `WriteThroughTest.aCustomizerMayMakeAJCacheAfterTheStart`.
