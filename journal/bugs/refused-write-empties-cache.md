# A refused write cost a whole cache its hits

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** With the app's own `KeyGenerator`, a write that was refused at its commit stopped other instances' renewals for 10 s. One that threw emptied its own instance's cache.

**Cause.** The exception skips the release of the hold, and an unknown key evicts the whole cache before the rollback is known.

**Fix.** A hold commits with its write or not at all, and is no longer sent after a rollback. An eviction that depends on a commit drops nothing before it.

**Weighed, not built.** Releasing the hold in `finally` is wrong if the commit threw and yet took effect.

**Cost.** None. If such a method throws and something has committed, the whole cache is still evicted, since nobody gives the key.

**Test.** `UnknownKeysTest.aWriteThatIsRefusedAtItsCommitSendsNothing` and `aWriteThatRollsBackLeavesItsOwnInstancesEntries`.
