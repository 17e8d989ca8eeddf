# After a feed went back within its epoch, every fetch was refused

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 8,750 of 8,750 lookups failing after `reviews.py` was restored, with an error that named no fix.

**Cause.** The example [reused its epoch](http-restore-behind-relay.md), and a server refuses an answer from behind the highest position that it has seen there.

**Fix.** The example takes a new epoch. For another service that does not, the refusal now says to. The floor is not lowered at a reset: a lagging replica answers `reset` too, and its old values would be let in.

**Cost.** None.

**Test.** `ReviewsRestoreTest`, and `HttpFeedTest.aLogThatGoesBackInItsEpochIsRefusedWithTheFixAndANewEpochIsServed`.
