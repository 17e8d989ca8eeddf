# An annotated cache whose loads all failed showed as healthy

**Found by** an independent, model-run test of the cache annotations.

**Showed.** Every request got a 500, and `status` gave 0% failing.

**Cause.** No load was ever counted as failed.

**Fix.** A load that throws is a failed fetch and lookup. Its page fails only if the request ends in a server error, since apps often throw for a 404, and a failed page counts as the slowest.

**Cost.** A method that throws for "not found" shows failed lookups.

**Test.** `LoadsTest.aLoadThatThrowsCountsAsAFailedFetchAndLookup`, `PageFilterTest.aLoadThatThrowsFailsItsPageOnlyIfTheServerAnswersWithAnError`.
