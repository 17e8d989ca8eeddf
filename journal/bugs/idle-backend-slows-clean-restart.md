# One empty backend makes a clean restart take all its keys from its peers

**Found by** an independent, model-run test of [the fix for feedless backends' restarts](ready-before-feedless-keys-return.md). It was never released.

**Showed as** 23 to 32 s before a server with 3 million entries was ready, in 4 of 4 restarts. With no empty backend, or before that fix, it took none.

**Cause.** A backend that had no entry to keep counted as having lost its entries, and one such backend starts a whole takeover.

**Fix.** The process that stops says in its notes whether a pooled backend with no feed held entries. The next one waits to be filled only then, or if kept entries are lost to a new dataset or a feed's reset.

**What failed.** The first fix waited only if over a tenth of all entries were lost. That [refetched a small backend's keys](restart-refetches-feedless-backend.md), and [counted unpooled backends](unpooled-backend-slows-restart.md).

**Cost.** A few entries of a pooled backend with `max_staleness` and no feed still cost a whole takeover.

**Test.** `DeployTest.aServerWaitsToBeFilledOnlyForEntriesThatPeersCanGiveBack`, whose two cases of an empty backend failed before.

The first try of that test failed with the fix too. A server counted its entries as it joined, and the simulated servers add their backends later, as apps do. So they had always waited to be filled, and the test of the earlier fix could not have failed. A server now decides once it has its backends, and both tests watch for the takeover itself.
