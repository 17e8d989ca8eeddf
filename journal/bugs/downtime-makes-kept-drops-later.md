# A stop made a server's kept drops look later

**Found by** an independent, model-run test of the fixes to [the drop log](../drop-log.md). Three servers had `max_staleness: 1h` and no feed, and fetched 900 keys 5 s after a drop of every key. One was stopped for 10 s, and its reads then cost 900 fetches. 0.7.0 took 295, so this is a regression. With no drop they cost none.

**Cause.** `KeptDrops` saves each drop's age, and counts it back from the next start. So the drop moves later by the length of the stop, and bars the values that were fetched in that span.

**Fix.** The date is still late, but [no longer bars a peer's value](clean-restart-after-drops-empties-cell.md). Saving the instant of the stop would need a clock that never overstates the time between two processes, and Java promises none.

**Cost.** A replica that lags by more than the drop's age at the stop is passed over, until it has caught up.

**Test.** `KeptDropsTest.aLongStopCostsNoValueFromAfterAFlush`.
