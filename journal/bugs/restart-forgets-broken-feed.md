# A restart made a server believe a feed that it had caught

**Found by** an independent, model-run test of the operator's tools.

**Showed as** 9,393 of 24,800 reads stale after a clean restart, with the alert cleared.

**Cause.** The verdict lived only in the memory of the server that reached it.

**Fix.** A verdict is a time until which the feed is not believed. It is saved with a kept cache, kept for a backend that is removed, and passed on twice a second by every server that has it. A crash of a server with no peers, or a restart with no kept cache, still forgets it.

**Cost.** A restart no longer ends the verdict on a feed that has been mended.

**Test.** `SpotCheckTest.aCleanRestartKeepsTheVerdict`, `removingTheBackendAndAddingItAgainKeepsTheVerdict` and `aCellKeepsTheVerdictWhileEachServerCrashesInTurn`.
