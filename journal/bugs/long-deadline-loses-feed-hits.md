# With a long deadline, a healthy PostgreSQL feed kept no entries

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 1,157 rows being fetched again in 15 s, with 50 hot keys, no writes and a deadline of 1.5 s. It was never released.

**Cause.** The first [fix for an old primary](known-R6-old-primary.md) dated each round back to the last look. A hit must stay fresh until
its deadline, which left too little time for that.

**Fix.** A round vouches for its own start again. A relay that sees another primary resets its readers at once instead.

**Cost.** A relay that dies just after such a failover can leave values stale for up to 0.4 s past the bound.

**Test.** `FailoverTest.aRoundVouchesForAllThatCameBeforeItWhateverTheLooksDo` and `readersAreResetBeforeTheNewPrimarysFeedStarts`.
