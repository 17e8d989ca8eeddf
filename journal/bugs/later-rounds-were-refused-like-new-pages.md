# An overloaded sidecar refused a page's later rounds like new pages

**Found by** reading the admission queue. It was not shown on real processes.

**Cause.** Each round queued as if it were a page. If one round in five is served, one page of three rounds in 125 is whole, and the other rounds' time is wasted. An embedded cache already let a page's later rounds through.

**Fix.** After a round that was served, the next round of a page of the main priority counts as a major page.

**Cost.** Those rounds share the line of the pages of the next priority.

**Test.** `KindsOfPageTest.aLaterRoundIsServedWhereANewPageIsRefused`.
