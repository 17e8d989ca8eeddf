# An id that JPA gives during the commit was taken for null

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** After a crash just past the commit, 48 of 48 reads were stale.

**Cause.** A key that joined a null id counted as known, so the commit did not hold back renewals.

**Fix.** An `@Id` that is null, or a primitive 0, is unknown.

**Cost.** Such a key is sent after the commit.

**Test.** `PlainExpressionsTest.anExpressionThatMayRunTheAppsCodeIsUnknown`.
