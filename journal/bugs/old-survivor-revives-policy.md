# A server that outlived a restart of the rest brought its old policy back

**Found by** an independent, model-run test of the cluster. It was never released.

**Showed as** a backend falling from 80% of the cache to the 20% that it once had, and from 9.4 MB to 3.2 MB, under `robinhood`. A server had been
paused while the controller and the other three restarted, and had then woken.

**Cause.** A leader [goes on from a server that keeps far more learning than it has](lone-server-resets-fleet-policy.md). Learning is only in
memory, so after such a restart the one survivor has nearly all of it, beside the oldest policy.

**Fix.** It does so only if that server's policy is also newer than the one that the leader took over. The survivor's learning is still taken.

**Open.** A survivor that heard a policy which none of the others did still brings that one back. It looks just like the fleet that the rule is for.

**Cost.** None.

**Test.** `OldPolicyTest.aServerThatOutlivedARestartOfTheRestDoesNotBringItsPolicyBack`. `aControllerThatFirstHearsOnlyAnOldDiskGoesOnFromTheFleetsPolicy` keeps what the rule did before.
The open part is `aServerDoesNotBringBackAPolicyThatTheRestMissedBeforeTheirRestart`, which is expected to fail.
