# A key that JPA set at the flush lost its eviction in a crash

**Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** Another instance was still stale after 14 s.

**Cause.** `#result.slug` was read before a `@PreUpdate` callback changed it, so the commit carried the old key and no hold.

**Fix.** Of an entity's fields, only its id counts as plain. Any other [is left to Spring](apps-code-runs-before-commit.md), at the cost of a second transaction.

**Test.** `PlainExpressionsTest.anExpressionThatMayRunTheAppsCodeIsUnknown`.
