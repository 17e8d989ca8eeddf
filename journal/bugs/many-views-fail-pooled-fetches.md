# A scan of many views failed every pooled fetch

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 230 of 230 lookups failing, with 6,000 views that the query did not use. It was never released.

**Cause.** [A fix for removed defaults](pooler-keeps-removed-default.md) searched every view for the names of settings, under the login's
timeouts.

**Fix.** The scan is deleted.

**Cost.** See there.

**Test.** None, since no code reads the views' text any more.
