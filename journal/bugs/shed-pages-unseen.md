# An overloaded sidecar's failures and waits were unseen

**Found by** an independent, model-run test of the sidecar.

**Showed as** 38,869 of 85,604 pages shed and the rest taking 249 ms, with `failed_pages_total` at 0.

**Cause.** Two: [shed pages were not recorded](status-omits-shed-pages.md), and [neither were waits](status-omits-waits.md). Each has its fix and test.
