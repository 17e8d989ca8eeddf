# Customizers ran without Spring Boot's cache names

**Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** Every call failed, or the app did not start. It was never released.

**Cause.** `BootsManager` ignored `spring.cache.cache-names`.

**Fix.** It applies them first. A name that the customized manager lacks gets a plain cache, and a Redis customizer that throws costs hits and not the start.

**Test.** `AppLoadersTest.aCustomizerThatListsNamesLosesNoOtherCache`.
