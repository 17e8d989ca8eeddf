# Under a steady flow of drops, other keys skipped the pool

**Found by** an independent, model-run test of the fixes to the core. It was never released.

**Showed as** 1,395 fetches in 15 s of keys that the cell held, at 2,000 drops a second of other keys.

**Cause.** Since [dropper-forgets-absent-peer](dropper-forgets-absent-peer.md), a lookup looked back 3 s from its round's start, and drops were forgotten after 3 s. Any key may be one
that was forgotten, so each miss counted as dropped if a drop had been forgotten since its round began.

**Fix.** Drops are remembered for 4 s.

**Cost.** They take heap for a second longer.

**Test.** `DropNewsTest.aSteadyFlowOfDropsWhileARoundIsGatheredLeavesOtherKeysToThePool`.
