# A server that no peer would wait for confirmed a drop

**Found by** a model's review of the code, and then shown on real servers. A new server was up first after a power cut, and confirmed a drop. After a second cut, the old servers gave 100 of 100 old values.

**Cause.** A server with an empty roll took itself for the whole fleet. So did one that was cut off.

**Fix.** A disk counts only while a peer has saved a roll that lists its server. See [the quarantine](../quarantine.md).

**Cost.** A new server whose file lists peers answers `NOTDURABLE` until it meets one, or until half of them are up if all are new. So does a server that has lost most of its peers. Each waits 10 minutes at most.

**Test.** `QuarantineTest.aNewServerConfirmsNoDropUntilAPeerListsIt` and `aServerThatMostOfItsPeersMayHaveLetGoConfirmsNoDrop`.
