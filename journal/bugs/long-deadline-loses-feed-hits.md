# With a long deadline, a healthy PostgreSQL feed kept no entries

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 1,157 rows being fetched again in 15 s, with 50 hot keys, no writes and a deadline of 1.5 s. It was never released.

**Cause.** The first [fix for an old primary](known-R6-old-primary.md) dated each round back to the last look. A hit must stay fresh until
its deadline, which left too little time for that.

**Fix.** Each round now has its own look, which a process's feeds share, and [waits briefly](slow-login-loses-feed-hits.md) for it. One that
fails counts as a look.

**Tried and failed.** A look in every second round: 102 rows were fetched again.

**Cost.** Ten logins a second.

**Test.** `LookoutTest`. Its case in `FailoverTest` was deleted by a later fix.
