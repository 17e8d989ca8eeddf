# A late newcomer delayed the filling of its whole zone

**Found by** an independent, model-run test [at true size](../large-failures-at-scale.md).

**Showed as** three returning servers whose filling fell from 200 MB/s to about 35 when the fourth joined, 27 s later and on a slow machine.

**Cause.** A donor had one pass for all newcomers. Each newcomer started it again from the top, so the others were offered what they had. And the pass went at the pace of its slowest receiver.

**Fix.** A newcomer that comes over 2 s after a pass began gets a pass of its own. A pass for every newcomer would walk the store thirteen times for one zone, so there are at most three.

**Cost.** A donor may walk its store three times over, within the same share of its time. Newcomers in one pass still wait for the slowest.

**Test.** `DeployTest.aLateNewcomerThatTakesNoEntriesHoldsUpNoEarlierOne`.
