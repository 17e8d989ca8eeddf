# A budget knew nothing of kinds of page

**Found by** model-run tests of kinds of page, on real processes.

**How it showed.** When a backend lost capacity, every page of a major kind failed if its deadline was under the first kind's goal, or if other pages could do without the backend. Pages whose kind had a long deadline hardly ever met their goal.

**Cause.** The controller aimed at the first kind's goal and the backend's own deadline. Optional lookups made the queue, but never counted as lost.

**Fix.** `Readers` takes the aim from the tightest kind that reads the backend, and the deadline from the busiest. An optional lookup that has no value by its deadline counts as `UNMET_PARTS`, which the controller adds to the lost lookups. Servers of 0.9.0 do not count it.

**Also fixed.**

- A minor page's misses at healthy backends said that those backends were busy. They now name the busy one. They still fail, since the page is refused whole.
- A part that was left out before its price came was never fetched.
- Fifteen ranks down, a page could not pay even the token price of a free fetch.

**Tests.** `KindsUnderLoadTest`, `MisjudgedLoadTest.aBackendThatEveryPageCanDoWithoutLosesItsQueue` and `PageKindsTest`.
