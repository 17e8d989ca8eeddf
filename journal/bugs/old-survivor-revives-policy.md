# A server that outlived a restart of the rest brought its old policy back

**Found by** an independent, model-run test of the cluster. It was never released.

**Showed as** a backend falling from 80% of the cache to the 20% that it once had, and from 9.4 MB to 3.2 MB, under `robinhood`. A server had been
paused while the controller and the other three restarted, and had then woken.

**Cause.** A leader [goes on from a server that keeps far more learning than it has](lone-server-resets-fleet-policy.md). Learning is only in
memory, so after such a restart the one survivor has nearly all of it, beside the oldest policy.

**Fix.** It does so only if that server's policy is also newer than the one that the leader took over. The survivor's learning is still taken.

A survivor may have heard a policy that none of the others did. So a leader that took a policy over also waits until such servers are as many as the others.

**Cost.** None.

**Test.** `OldPolicyTest.aServerThatOutlivedARestartOfTheRestDoesNotBringItsPolicyBack`. `aControllerThatFirstHearsOnlyAnOldDiskGoesOnFromTheFleetsPolicy` keeps what the rule did before.
`aServerDoesNotBringBackAPolicyThatTheRestMissedBeforeTheirRestart` covers the vote.
