# A standby that heard one server could replace what the leader had learned

**Found by** an independent, model-run reading of the controllers.

**Showed as** a standby, cut off from all servers but one, that offered learning with more steps than the leader's. Four simulated fleets of four showed it.

**Cause.** The learning with the most steps wins, and every controller counted a step each round, however little it heard.

**Fix.** A controller that does not lead counts a step only if it hears most of the fleet. One that hears less falls behind, and takes the leader's learning.

**Cost.** Such a standby asks a server for that learning more often.

**Test.** `ElectionTest.aStandbyThatHearsFewServersNeverHasLearningThatWouldReplaceTheLeaders`.
