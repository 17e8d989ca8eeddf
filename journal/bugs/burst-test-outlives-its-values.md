# A test of HTTP/2 bursts failed when it ran slowly

**Found by** a run of `SocketLimitsTest` on two cores, just after another test had made Netty's leak detector log.

**Showed as** a cut stream in `aBurstOfStreamsThatIsReadInTurnHoldsLittleAndLosesNothing`, and "its reply could not leave while it was fresh".

**Cause.** The test was wrong. It used an immutable backend so that no stream would be reset however slowly it was read. But such a value's lease is still 2 s, since a drop can end it, and a stream's timer runs in real time. So the test had 2 s in which to read 60 MB.

**Fix.** Its backend has a `max_staleness` of an hour. The load and the assertions are the same. It now passes with a sleep of 3 s before the first read.

**Cost.** None.
