# A clean restart after many drops refetched the cell's entries

**Found by** an independent, model-run test of the fixes to [the drop log](../drop-log.md). Three servers had `max_staleness: 1h` and no feed. After 10,000 drops of other keys, a restarted server's reads of 900 keys cost 900 fetches. 0.7.0 took 295, so this is a regression. After 1,000 drops they cost none.

**Cause.** `KeptDrops.save` trims the log to 256 KB. The next process does not know the trimmed keys, so it bars every value from before the last of them. It also counts their stream as heard, and never asks the peers that still have them.

**Fix.** **Open, and not tried.** A server with no kept entries could count a trimmed stream as unheard, and lift the bar once a peer has sent all of it. It must still pass on what it kept if no peer has that. The bug costs only hits, and a bar that is lifted wrongly serves a dropped value.

**Test.** `KeptDropsTest.aRestartAfterMoreDropsThanAreKeptCostsNoFetch` is expected to fail: all 50 keys are fetched. It passes with 1,000 drops, or with the bar taken out.
