# Servers that were restored together were ready on the old policy

**Found by** an independent, model-run test of the controllers.

**Showed as** two servers that had run policy 3 being ready on policy 1, with the controller up throughout.

**Cause.** The controller had heard nobody, so it was listening, and [its first answer made them ready](known-R20.md). It then took their old
policy for the one in force.

**Fix.** They wait for it to lead. A controller that has seen a policy in force under a leader keeps it over a lower version, unless another leads.

**Cost.** They are ready about 2 s later.

**Test.** `FleetTest.aServerWithNoSavedPolicyWaitsForAControllerThatHasOnlyJustStarted` and `OldPolicyTest.anOldPolicyThatEveryServerBringsBackGivesWayToTheControllers`.
