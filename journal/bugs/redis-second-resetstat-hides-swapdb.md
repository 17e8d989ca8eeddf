# A second CONFIG RESETSTAT hid a SWAPDB

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 1,578 of 6,700 reads giving the old database's value.

**Cause.** A reset showed only as a total that fell, or as the first of its kind. Within one round the total could grow back.

**Fix.** It also shows if any command's count has fallen, if that of `INFO` has not risen, or if the time that the reset itself took has changed. Redis has no counter that a reset leaves alone, so one could still pass if every count grew back within a round and it took the same microseconds as the one before.

**Cost.** None.

**Test.** `FeedGuardsTest.aSecondResetOfTheCountsHidesNoSwap`.
