# After a split healed, the loser's policy came into force

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** the majority's blamed backend losing a tenth of the cache in one step, under `robinhood`.

**Cause.** The losing leader had counted further, and [the highest version was taken as in force](returning-server-revives-policy.md).

**Fix.** See there.

**Cost.** See there.

**Test.** `OldPolicyTest.thoseOfTheLosingSideOfASplitNeverReachTheWinningSide`.
