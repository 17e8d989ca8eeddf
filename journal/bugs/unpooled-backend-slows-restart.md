# An unpooled backend made a clean restart wait for nothing

**Found by** an independent, model-run test of [the fix for idle backends](idle-backend-slows-clean-restart.md), which caused it. It was never released.

**Showed as** a takeover of 3 to 4 s, with 400,000 entries kept, that brought none.

**Cause.** The entries of a feedless backend with `pool: false` counted as lost, though no peer can give them back.

**Fix.** Only pooled backends count. That fix's file gives the cost.

**Test.** One case of `DeployTest.aServerWaitsToBeFilledOnlyForEntriesThatPeersCanGiveBack`.
