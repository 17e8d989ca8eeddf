# A server with no peers that moved back to its old machine served dropped values

**Found by** a model-run test of [the controller's repeat of drops](stopped-server-misses-confirmed-drop.md).

**Showed as** 50 of 50 dropped values. The server had moved to another machine under its id, heard a drop there, and moved back within the hour to the cache that it had left.

**Cause.** The controller noted how far a server had heard by its name alone.

**A first fix** noted that for the name and the address that the link comes from. Two machines behind one translated address were still taken for one, and a second model-run test got 50 of 50 dropped values again.

**Fix.** The controller notes nothing. The cache itself keeps [receipts](../drop-receipts.md) for the drops that it has heard, and is told the rest.

**Tests.** `QuestionsTest.aServerWithNoPeersThatMovesBackToACacheHearsOnlyWhatThatCacheMissed` and `MissedDropsTest.aServerThatMovesBackToAMachineIsToldWhatItHeardElsewhere`.
