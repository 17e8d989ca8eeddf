# A restart repeats old drops on servers of 0.7.0

**Found by** an independent, model-run test of [the drop log](../drop-log.md). After one drop of `{}*`, each clean restart of an upgraded server cost a server of 0.7.0 its entries.

**Cause.** An older server cannot say what it has heard, so a restarted server tells it of every drop that was kept.

**Open.** It costs only hits, and only while both releases run. Keeping what each older server had heard would mend it, at the price of a stored format for one upgrade. The test is `DropDeliveryTest.aRestartRepeatsNoFlushAtAServerOfFormatThree`.
