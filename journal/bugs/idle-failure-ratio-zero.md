# A backend with no fetches had a failure ratio of 0

**Found by** an independent, model-run test of the operator's tools.

**Showed as** `tailblame_fleet_failure_ratio` being 0 where `status` showed no data.

**Cause.** That meter and `failed_page_ratio` lacked the check that the other ratios have.

**Fix.** Each is `NaN` when there is nothing to take a ratio of.

**Cost.** None. The published alert ignores `NaN`.

**Test.** `FleetStatusTest.anIdleFleetHasNoRatioOfFailures`.
