# Slow logins kept a feed from renewing entries under a long deadline

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 5,732 fetches of 500 unchanged keys in 10 s, with logins of 250 ms and a deadline of 1.5 s. It was never released.

**Cause.** Each round waited for [its look](known-R6-old-primary.md), and vouched only for when that began.

**Fix.** None: it is the price of a right answer. Only a login shows that the address has not moved, so evidence is at least as old as a login is
slow, and a deadline of 1.5 s leaves it 500 ms. A round now waits 50 ms, and then vouches up to the last look that has ended.

**Tried and failed.** Vouching for the round's own start when its look was slow. That kept the hits, but after a failover it vouched for the
old primary for one login and 100 ms, so it is undone.

**Cost.** With logins of 250 ms, 5,367 fetches for 15,740 reads at a deadline of 1.5 s, and at most 2 at 1.2 s and at the default. With
Redis 30 ms away, 47 fetches for 241 reads at 1.5 s, and 1 at 1.2 s. Each is one run.

**Test.** `FailoverTest.aRelayWhoseLoginsAreSlowVouchesForNothingSinceTheMove` and `LookoutTest.aRoundWhoseLookIsSlowGoesOnAndVouchesOnlyUpToTheLast`.
