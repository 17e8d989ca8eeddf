# A clean restart after many drops refetched the cell's entries

**Found by** an independent, model-run test of the fixes to [the drop log](../drop-log.md). Three servers had `max_staleness: 1h` and no feed. After 10,000 drops of other keys, a restarted server's reads of 900 keys cost 900 fetches. 0.7.0 took 295, so this is a regression. After 1,000 drops they cost none.

**Cause.** `KeptDrops.save` trims the log to 256 KB. The next process does not know the trimmed keys, so it bars every value from before the last of them. It also counts their stream as heard, and never asks the peers that still have them.

**Fix.** A kept drop that is over 4 s old now bars only what this server fetches, as from a lagging replica. Peers' values need no bar: a peer that has heard the drop holds no old value, and one that has not is not trusted. Values from 0.7.0 are still barred, since that release could serve a dropped value after hearing.

**Also considered.** Asking peers for the trimmed drops, and then lifting the bar. That would not have mended [the drops' dates](downtime-makes-kept-drops-later.md).

**Cost.** None known.

**Tests.** `KeptDropsTest.aRestartAfterMoreDropsThanAreKeptCostsNoFetch`. `aPeerThatNeverHeardGivesNoDroppedValueToARestartedServer` and `aLaggingReplicaGivesNoDroppedValueToARestartedServer` hold the other side.
