# With a long deadline, a healthy PostgreSQL feed kept no entries

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 1,157 rows being fetched again in 15 s, with 50 hot keys, no writes and a deadline of 1.5 s. It was never released.

**Cause.** The first [fix for an old primary](known-R6-old-primary.md) dated each round back to the last look. A hit must stay fresh until
its deadline, which left too little time for that.

**Fix.** A round now waits for its look, and looks come every 150 to 200 ms. One that fails counts as a look. Once they have gone unanswered
for 500 ms, a round vouches for its own start.

**Cost.** Where a login takes 200 to 500 ms, a deadline near 1.5 s may still lose hits. That was not measured.

**Test.** `FailoverTest.aRoundVouchesForAllThatCameBeforeItWhateverTheLooksDo`, and `LookoutTest`.
