# An unrelated Caffeine bean stopped the app

**Found by** an independent, model-run test of the connectors and Spring apps.

**Showed.** An app with a `Caffeine<String, BigDecimal>` bean that refreshes did not start. It was never released.

**Cause.** The starter took any `Caffeine` bean for its settings. Spring Boot takes only a `Caffeine<Object, Object>`.

**Fix.** The builder and the loader are found by Spring's rules for injection. Asking `getBeanProvider` for the generic type was tried first, and still found the bean.

**Test.** `AppLoadersTest.aBuilderOfOtherTypesIsIgnoredAsBySpringBoot`.
