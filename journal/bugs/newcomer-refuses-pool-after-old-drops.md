# A new server refused its peers' values because of old drops

**Found by** an independent, model-run test of [the drop log](../drop-log.md), before its release. With `max_staleness` and no feed, a restarted server cost 900 fetches where 295 were due, though the values were newer than every drop.

**Cause.** A drop barred the values from before it was heard, and not those from before it was made.

**Fix.** A drop bars values up to the latest instant at which it can have been made. Its age is shortened by 1% for drift.

**Test.** `DropLogLimitsTest.withNoFeedANewServerTakesItsPeersValuesFromAfterOldDrops`.

**Cost.** None.
