# A page that lost its core was half fetched and half refused

**Found by** the [audit](../audit-of-0.9.0.md)'s `WHOLE_PAGES`, on four cores.

**Showed as** fetches for about 0.5% of the pages that a jammed backend refused at once, in apps.

**Cause.** An app's round takes lookups for 1 ms. A thread that waited longer for a core began a second round, and each round pays for its own fetches. That cause was read from the code, and the test shows the cut.

**Fix.** A round that has a bill gathers for 20 ms. It still leaves as soon as the app waits for it.

**Options.** Rounds could share one bill. But a cheap first round would then buy any number of later fetches past the budget, so that was not built.

**Cost.** An app that uses only callbacks, and never calls `send()` or `ready()`, waits 19 ms longer for a minor page's misses, and for those at an overloaded backend. A stall of over 20 ms still cuts a page.

**Test.** `KindsOfPageTest.aPageThatPaysForItsFetchesStaysWholeThoughItsThreadLosesItsCore`, which failed before. In the audit's next run, on eight cores, one page in 2,201 broke the line, and it was a sidecar's.
