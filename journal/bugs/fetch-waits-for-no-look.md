# A fetch waited for a failover check that nobody had started

**Found by** the project's own tests. Redis's `FailoverTest.aSeparateFeedRenewsNothingWhileTheNewPrimaryRefusesLogins` once got a timeout in the place of the reason.

**Cause.** After a second in which nobody has asked, the wait for a look starts afresh. But no new look started if one had been tried in the last 1.49 s, even if that one had failed.
So a fetch in between waited 1.1 s for nothing, and then failed, even if logins worked again. That was found by reading and shown in virtual time. It fits the one failure, which has not been reproduced.

**Fix.** After such a second, a look starts if the last check is too old.

**Cost.** At most one more login a second, while logins fail.

**Test.** `LookoutTest.aFetchThatComesASecondAfterAFailedLookStartsAnother`.
