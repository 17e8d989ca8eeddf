# One empty backend makes a clean restart take all its keys from its peers

**Found by** an independent, model-run test of [the fix for feedless backends' restarts](ready-before-feedless-keys-return.md). It was never released.

**Showed as** 23 to 32 s before a server with 3 million entries was ready, in 4 of 4 restarts. With no empty backend, or before that fix, it took none.

**Cause.** `Lifecycle.keptItsEntries` is false for a backend that had no entry to keep, and one such backend starts a whole takeover.

**Open.** No fix has been tried.

**Test.** None yet.
