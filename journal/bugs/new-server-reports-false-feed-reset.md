# A new server reported a reset for drops from before it started

**Found by** an independent, model-run test of the operator's tools. Under `max_staleness`, `status` said that each new server was refilling.

**Cause.** An old drop of every key, or a loss of old drops, counted as a reset though the server held nothing.

**Fix.** Neither counts until the server has stored or kept an entry.

**Cost.** None known.

**Test.** `DropLogLimitsTest.aNewServerCountsNoResetForDropsFromBeforeItHeldAnything`.
