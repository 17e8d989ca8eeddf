# Beside a fallback manager, the tenants' manager was not asked

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** One tenant's reads gave another's value.

**Cause.** Of several managers, only a `@Primary` one was taken for the default.

**Fix.** tailblame's manager is then only a fallback itself, and Spring itself is asked which is the default.

**Cost.** None.

**Test.** `OldManagerTest.theManagerThatSpringWouldChooseIsAsked`.
