# A refused write cost a whole cache its hits

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** With the app's own `KeyGenerator`, a write that was refused at its commit stopped other instances' renewals for 10 s. One that threw emptied its own instance's cache.

**Cause.** The exception skips the release of the hold, and an unknown key evicts the whole cache before the rollback is known.

**Fix.** None has been tried, and there is no test yet. Releasing in `finally` would be wrong if the write had committed.
