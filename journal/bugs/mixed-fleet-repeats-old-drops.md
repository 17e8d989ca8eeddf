# A restart repeats old drops on servers of 0.7.0

**Found by** an independent, model-run test of [the drop log](../drop-log.md). After one drop of `{}*`, each clean restart of an upgraded server cost a server of 0.7.0 its entries.

**Cause.** An older server cannot say what it has heard, so a restarted server tells it of every drop that was kept.

**Fix.** A clean stop keeps, for each older server's run, the age of the first drop that it had not acknowledged. Only the release that wrote a cache file reads it, so that binds no later release.

**Cost.** Sixteen bytes for each older server and backend. The drops are still repeated for an older server that has itself restarted, which it may need.

**Tests.** `DropDeliveryTest.aRestartRepeatsNoFlushAtAServerOfFormatThree` and `aRestartedServerTellsAServerOfFormatThreeWhatThatHadNotHeard`.
