# A process that started after a failover refuses a backup from before it

**Found by** an independent, model-run test of the connectors. 100 of 100 lookups failed, with an error that says to restart the process.

**Cause.** With no earlier sight of that timeline, the backup looks like the old primary.

**Fix.** **Open, and not tried.** Telling them apart needs the point where the timelines branched, which an ordinary user cannot read.

**Cost.** None yet.

**Test.** `TimelinesTest`.
