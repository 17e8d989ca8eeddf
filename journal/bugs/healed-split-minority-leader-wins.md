# After a split healed, the leader of one server unseated the leader of four

**Found by** an independent, model-run test of the controllers.

**Showed as** a majority server's entries of one backend falling from 9.8 to 1.7 MB, in 2 heals of 10.

**Cause.** Two leaders compared how many servers each heard. As a split heals both soon hear all, so the lower id won unless it happened to
yield first.

**Fix.** They compare how many servers run their policies. A server keeps to its leader while that one leads, so the heal changes neither
count. Both now apply the same rule, where the higher id used to yield whenever it saw the other.

**Cost.** None. A controller of 0.5.0 still gives the number that it hears, so in a mixed pair either may go on.

**Test.** `OldPolicyTest.theLeaderOfMostOfASplitGoesOnHoweverTheLinksReturn`.
