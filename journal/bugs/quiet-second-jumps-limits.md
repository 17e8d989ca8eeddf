# A round with no news applied a new limit at once

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** a backend losing 27% of the cache a second, where the limit is 5%, when a lull came while its new ceiling was being
approached.

**Cause.** With no pages, any policy that was not yet within the operator's limits was replaced by the final split.

**Fix.** The policy in force stands, unless the final split would take nothing from any backend.

**Cost.** On an idle fleet with full caches, a new limit waits for traffic.

**Test.** `MissingNewsTest.aCeilingThatIsBeingApproachedWaitsThroughARoundWithNoPages`.
