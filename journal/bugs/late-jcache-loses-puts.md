# A write-through JCache that was made after the start lost its puts

**Found by** an independent, model-run test of the connectors and Spring apps.

**Showed.** None of 20 confirmed puts reached the table.

**Cause.** The starter remembered for good that the name had no JCache.

**Fix.** If the JCache manager is the app's bean, a missing name is looked for at each call, as Spring does.

**Test.** `WriteThroughTest.aJCacheMayBeMadeAfterTheStart`.
