# With a long deadline, a hot key's lookups timed out at a backend that answers in time

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** a third of lookups failing, with a deadline of 1.5 s and a 1.1 s backend with no feed.

**Cause.** A lookup takes only a value that stays fresh until its deadline. One that joined a fetch late refused the answer, and had no time for another.

**Fix.** Such a miss keeps the answer. It is served as its page is answered, if it stays fresh for 500 ms more. The first form of this [caused a bug](late-join-ages-in-page.md). A fresh read never is. With deadlines of 500 ms or less, nothing changes.

**Cost.** Such a reply has 500 ms or more to reach its client, and not the rest of its deadline. The lookup still fails if its page waits too long for another miss.

**Test.** `SlowBackendTest.aLookupThatJoinsAFetchLateIsServedIfTheFeedVouchesOrASecondFetchFits` and `aLateJoinerTakesNoValueThatWouldGrowStaleWhileItsPageWaitsForAnother`.

**Since then** this mechanism has been [deleted](late-join-arrives-stale.md), because it could give a stale value. That entry names the tests as they are now.
