# Slow logins kept a feed from renewing entries under a long deadline

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 5,732 fetches of 500 unchanged keys in 10 s, with logins of 250 ms and a deadline of 1.5 s. It was never released.

**Cause.** Each round waited for [its look](known-R6-old-primary.md), and vouched only for when that began.

**Fix.** A round waits 50 ms. After that it vouches for its own start, if a look that began in the last 560 ms has ended. So a relay that
resumes from a pause still waits.

**Open.** With such logins, a feed can vouch for the old primary for one login and 100 ms after a move. The reader's deadline could decide
between that and the hits, but a feed does not know it.

**Cost.** None.

**Test.** `LookoutTest.aSlowLookDoesNotAgeARoundsEvidence`. `FailoverTest.norDoesOneWhoseLoginsAreSlow` is expected to fail.
