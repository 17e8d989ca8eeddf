# Apps that name, advise or wrap Spring Boot's manager fail

**Open. Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 20 of 20 calls failed if their annotation named `cacheManager`. Apps that inject the manager by class, advise it or wrap it did not start.

**Cause.** Spring Boot makes no manager beside tailblame's, which has another name and class.

**Fix.** tailblame's takes that name too. The class, advice and wrappers are open, and no fix was tried for lack of time. The starter would have to keep its manager apart from the bean that the app sees.

**Test.** `BootsManagerTest.anAnnotationMayNameIt`; `itMayBeInjectedByItsClass` and `itMayBeWrapped`, expected to fail.
