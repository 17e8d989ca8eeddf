# A restart took a server's policy back

**Found by** a model-written review of the known issues.

**Showed as** a server that served on no policy after each restart, with the default flags. And a cell with mostly old disks stayed on the old policy, though one server had a newer one.

**Cause.** `--state` had no default. Peers' policies were put to a vote, to keep out [a split's loser](restart-spreads-losers-policy.md).

**Fix.** With no `--state`, the policy is saved beside the cache in shared memory. That is the one place that a server already owns: a home directory is often missing or read-only. A full tmpfs holds no policy back, since nobody asked for that file.

The vote is gone, and the highest version wins. A majority of old disks looks just like one stray disk, so only one of the two can be served, and order is the promise.

**Tests.** `FirstPolicyTest.aSidecarWithNoStateDirectoryKeepsItsPolicyThroughARestart` and `FleetTest.aPolicyDoesNotGoBackWhenMostOfACellHasOldDisks`.

**Cost.** After a split and then a restart of a whole cell, the cell may go on from the losing side's shares. A small file stays in shared memory for 30 days after its server has gone.
