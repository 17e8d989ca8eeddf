# A stall of one link undid a drop on a third server

**Found by** an independent, model-run test of the fix of [drop-misses-other-servers](drop-misses-other-servers.md). It was never released.

**Showed as** 25 of 60 old values being served for good, after a change that the feed omitted and a 2 s stall between the dropping server and the keys' home.

**Cause.** A home that hears late may have handed the old value out. It judged lateness by an age that was written as the frame was sent, so it could not see a stall.

**Fix.** The dropping server judges, by when the acknowledgement comes. That names the keys which the peer holds as a home, and each such drop is made once more. A repeat is never repeated.

**Cost.** Those keys are fetched once more.

**Test.** `DropNewsTest.aHomeWhoseLinkOnlyStalledHandsOutNoOldValue` and `aHomeThatIsAlwaysLateDoesNotKeepADropGoingRound`.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats.
