# A roll call waited until the next drop

**Found by** a model-run test of ten servers on two cores. After a power cut of the whole fleet, the disks served nothing for over a minute, until one unrelated key was dropped.

**Cause.** A peer whose offer of drops is not answered within a turn sends a probe. The waiting server took that probe to mean that the peer had yet to say which drops it had. The peer had said, and so offered nothing more.

**Fix.** A probe counts only before that peer's first offer.

Ten real servers on two busy cores were killed twice, with no shared memory. Their disks then served 237 and 223 of 600 keys without the fix, and all 600 both times with it.

**Test.** `FleetCrashTest.anOfferThatWasAnsweredLateHoldsUpNoEntries`.
