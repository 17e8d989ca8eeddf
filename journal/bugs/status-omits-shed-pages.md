# Status said "within the goal, 0 failing" while nearly every page failed

**Found by** an independent, model-run test of the controllers.

**Showed as** 99.6% of pages failing with `OVERLOADED`, none of them in `status`, the metrics or the controllers' reports.

**Cause.** A page counted as failed only if one of its misses did. A page that was refused whole was never opened.

**Fix.** The sidecar records what its client gets. A reply with any error in it is a failed page, whether it was shed, named no backend, was too large or was held up until stale. So is a reply that is never sent. No backend is blamed unless its lookup failed.

**Cost.** Shedding a page now opens one. A client that leaves without its replies adds to the failed pages.

**Test.** `RecordedPagesTest`.
