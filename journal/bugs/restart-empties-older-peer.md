# A clean restart empties a backend on a peer of 0.7.0

**Found by** an independent, model-run test of verdicts and restarts.

**Showed as** 1,001 of 3,000 unchanged keys fetched again, in 3 of 4 restarts. 10,000 other keys had been dropped earlier.

**Cause**, seen in a build with extra logging. A stopping server's links can close before it keeps its drops. It then has no peers, and keeps no note of what the older ones had heard. The next process tells them that they missed drops.

**Fix.** A pool that has closed ignores changes of its members.

**Cost.** None.

**Test.** `DropDeliveryTest.aRestartAmidDropsCostsAServerOfFormatThreeNoEntries`.
