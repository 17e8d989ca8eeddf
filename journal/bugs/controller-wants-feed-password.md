# A controller left out a new backend whose feed named a password variable

**Found by** an independent, model-run test of the operator's tools. The backend's pinned share was ignored.

**Cause.** `NewVariables` exempted only `source`.

**Fix.** A controller needs only a feed's `type` and `route`. The test is `FleetWatcherTest.aControllerNeedsNoVariableOfAFeed`.

**Cost.** None known.
