# A library's manager for tenants backed off for tailblame's

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** One tenant's reads gave another's value.

**Cause.** The library's bean was `@ConditionalOnMissingBean`, and tailblame's configuration came first by name.

**Fix.** It comes last of those that precede Spring Boot's own.

**Cost.** None.

**Test.** `OldManagerTest.theManagerThatSpringWouldChooseIsAsked`.
