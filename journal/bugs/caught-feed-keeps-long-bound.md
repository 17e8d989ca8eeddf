# A feed that was caught kept its longer bound

**Found by** an independent, model-run test of cells and zones under faults. Ten seconds after the log said that a feed was no longer believed, 199 of 200 old values were still served under `max_staleness`.

**Cause.** The longer lease went to any entry that the feed renewed, believed or not.

**Fix.** `Reading.unchallenged` requires a feed that is believed.

**Test.** `ReplacedValuesTest.aCaughtFeedsEntriesLastUnderTwoSeconds`.

**Cost.** The backend's load rises during a verdict, as it does under the usual bound.
