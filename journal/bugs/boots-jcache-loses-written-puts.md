# Puts to a write-through JCache of Spring Boot's manager are lost

**Open. Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** 0 of 20 puts reached the table.

**Cause.** Spring Boot makes no manager beside tailblame's, so that JCache never exists.

**Fix.** None has been tried. Only making the manager shows whether a cache writes through. Refusing every app that has JCache settings would stop the many whose caches do not. A manager that is the app's own bean works.

**Left to try.** Run each `JCacheManagerCustomizer` on a manager that only records, and stop the app if one asks for a writer. That would miss a provider's own file.

**Test.** `AppLoadersTest.aJCacheOfSpringBootsManagerStillReadsThrough` and `aJCacheOfSpringBootsManagerStillWritesThrough`, expected to fail.
