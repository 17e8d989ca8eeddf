# A restarted server fetched a small feedless backend's keys again

**Found by** an independent, model-run test of [the fix for idle backends](idle-backend-slows-clean-restart.md), which caused it. It was never released.

**Showed as** 83 to 371 fetches after each clean restart, of 10,000 keys that its peers held.

**Cause.** The server did not wait to be filled if it had kept nine in ten of all its entries, though one backend had lost every entry.

**Fix.** That threshold is gone. That fix's file gives the cost.

**Test.** One case of `DeployTest.aServerWaitsToBeFilledOnlyForEntriesThatPeersCanGiveBack`.
