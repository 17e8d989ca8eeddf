# A relay hid a feed's reset

**Found by** an independent, model-run test of the core.

**Showed as** 8,550 of 8,550 reads stale, 45 s after their writes, once an HTTP backend was restored from a backup and kept its epoch.

**Cause.** The relay restarted its log at the lower offset. It then took each server beyond its head for one that had come from another relay, and gave it no keys and fresh evidence. `ChangeLog`'s mirrors did the same.

**Fix.** Only the upstream can tell the two apart, so a `Mirror` asks it. If it knows the position, the reader stays where it is with the relay's evidence; passing on the upstream's answer would keep the reader ahead for ever. A `ChangeLog` mirror holds the poll until it reaches the reader, or until a round that began later has not, and then resets it. A relay that sees its upstream go back stands still for 1 s, so that a busy backend cannot overtake its readers first, and a server takes such a reset without asking another relay. A server that is paused until the new history has passed its position still cannot tell, with or without a relay: a restored log must take a new epoch.

**Cost.** A server that changes relay may make one request to the backend's feed, or wait for one round of 100 ms. After a restore, evidence is up to 1 s late.

**Test.** `MirrorTest.aRelayThatStartsAfterARestoreResetsTheReadersOfTheLostHistory` and `aResetThatGoesBackReachesAReaderThoughTheBackendSoonOvertakesIt`, `ChangeLogTest.aReaderAheadOfAMirrorWaitsUntilItIsReachedOrShownToBeFromALostHistory`, and `FeedTest.aResetThatGoesBackStandsThoughAnotherRelayMissedIt`.
