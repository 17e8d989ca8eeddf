# Puts to a write-through JCache of Spring Boot's manager were lost

**Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** 0 of 20 puts reached the table.

**Cause.** Spring Boot makes no manager beside tailblame's, so that JCache never existed.

**Fix.** `BootsJCaches` makes the JCache manager from the same settings, and leaves to the app each cache that reads or writes through. The other caches are served as before.

**Weighed, not built.** Running the customizers on a manager that only records would miss a provider's own file. Letting Spring Boot make its manager would leave every app that has Redis's classes with caches that store nothing.

**Cost.** Ehcache or Caffeine's provider is started even if no cache needs it. Any other provider may join a cluster, so it is not started, and the app stops and is told the cure. That holds with no setting of Spring Boot's too, since the provider's own files may have it write through. Only Caffeine's provider was run.

**Test.** `AppLoadersTest.aJCacheOfSpringBootsManagerStillReadsThrough`, `aJCacheOfSpringBootsManagerStillWritesThrough` and `settingsForAJCacheProviderThatMayJoinAClusterStopTheApp`.
