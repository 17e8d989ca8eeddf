# A server with no peers that moved back to its old machine served dropped values

**Found by** a model-run test of [the controller's repeat of drops](stopped-server-misses-confirmed-drop.md).

**Showed as** 50 of 50 dropped values. The server had moved to another machine under its id, heard a drop there, and moved back within the hour to the cache that it had left.

**Cause.** The controller noted how far a server had heard by its name alone.

**Fix.** It notes that for the name and the address that the link comes from. A server at a new address is told every drop that the controller remembers, which can end a whole backend. Two machines behind one translated address are still taken for one.

**Test.** `MissedDropsTest.aServerThatMovesBackToAMachineIsToldWhatItHeardElsewhere`.
