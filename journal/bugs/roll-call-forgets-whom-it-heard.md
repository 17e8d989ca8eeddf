# The roll call forgot the peers that it had heard

**Found by** a model's review of the code, and then shown on real servers. After a power cut, a server that had heard every peer refused 20 of 20 drops, since they were never all up at once.

**Cause.** Each tick counted only the peers that answered at that tick, and only a process that had lived on could vouch.

**Fix.** A peer that has been heard stays heard, and any peer that has its own proof vouches.

**Cost.** None.

**Test.** `QuarantineTest.aPeerThatWasHeardCountsThoughItStopsAgain` and `aPeerThatHasRestartedAndCaughtUpIsEnough`.
