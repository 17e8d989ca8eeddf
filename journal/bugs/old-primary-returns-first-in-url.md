# An old primary that started again was read in place of its successor

**Showed as** 277 of 287 reads stale, with `//db1,db2`, after db1 restarted.

**Cause.** A login took the first host that was a primary.

**Fix.** A primary is refused if its timeline is earlier than one that has been seen, at one address too, or if another listed host is also a primary. Redis has no list of hosts, and no order among its histories.

**Cost.** Lookups fail until the old primary is stopped or demoted. Each other host takes four logins a second from a relay, and one from a server. [The journal](../failover-logins.md) has the options.

**Test.** `FailoverTest.anOldPrimaryThatIsFirstInTheUrlIsNotReadBesideItsSuccessorOrAfterIt` and `anAddressThatGoesBackToTheOldPrimaryIsRefused`.
