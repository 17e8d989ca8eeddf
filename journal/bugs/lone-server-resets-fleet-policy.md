# A controller that first heard only a new server reset the fleet's split

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** that server being ready on policy 1 while its peers ran 18. When they reached the controller, they lost all that `robinhood` had learned.

**Cause.** Any leader's word ended the server's attention to its peers. And a leader never took up a policy that a server reported.

**Fix.** The peers' vote is also taken when a controller first speaks. A leader goes on from a server's policy if that server keeps over twice as many
steps of learning as it has itself. The two sides of a split never differ so much. That policy must also be [newer than the one that it took over](old-survivor-revives-policy.md).
It is no help [after every server has restarted](full-restart-resets-split.md).

**Cost.** None.

**Test.** `FleetTest.aServerCatchesUpFromAPeerThatItsNewControllerHasNotHeard` and `OldPolicyTest.aControllerThatFirstHearsOnlyANewServerGoesOnFromTheFleetsPolicy`.
