# After a header was taken away, a token's edit in place was ignored

**Found by** an independent, model-run test of [the fix for undone headers](added-header-cannot-be-undone.md). It was never released.

**Showed as** a 401 for 20 of 20 lookups.

**Cause.** A file that is written in place must have the secrets that its backend started with. That list still held a header which a whole file had since removed.

**Fix.** A whole file that removes one of them starts the list afresh.

**Cost.** None.

**Test.** `OpenBackendsTest.aHeaderThatHasBeenTakenAwayHoldsUpNoLaterEditInPlace`.
