# A feed that omits changes gives stale values

**Found by** a reading of the project's own journal and manual.

**Showed as** stale reads for tens of seconds to minutes.

**Cause.** Only sampling finds an omission. A feed was believed until the third, other servers kept their copies, and a backend with `refresh: false` was never checked.

**Fix.** The first omission ends every server's belief for 30 s, which discards all old entries. Three end it for ten minutes. Backends with `refresh: false` are checked too. Every server that hears a verdict stays wary for ten minutes after it, so the cell goes on checking each second if the finder restarts. A [drop](drop-misses-other-servers.md) mends its key on the whole cell.

**Open.** Values are stale until the first omission is found, and no fix is possible for that. Take two histories: in one nothing is written, and in the other a key is written and the feed does not name it. The cache sees the same in both until it fetches that key. To be right in the second it must fetch every key in use every 2 s in both, which is `feed: none`.

**Cost.** One row mended by hand, once found, costs the cell 30 s of hits and a refill of that backend. Drop such a key to avoid it.

**Test.** `SpotCheckTest.oneOmissionEndsEveryServersOldEntriesAndTheFeedIsSoonBelievedAgain`, `aServerThatRefreshesNothingStillCatchesItsFeed` and `aCellStaysWaryWhenTheOneServerThatFoundAnOmissionCrashes`. `aChangeThatTheFeedOmitsIsSeenWithinTwoSeconds` is expected to fail.
