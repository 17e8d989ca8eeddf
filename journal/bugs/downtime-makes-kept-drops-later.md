# A stop made a server's kept drops look later

**Found by** an independent, model-run test of the fixes to [the drop log](../drop-log.md). Three servers had `max_staleness: 1h` and no feed, and fetched 900 keys 5 s after a drop of every key. One was stopped for 10 s, and its reads then cost 900 fetches. 0.7.0 took 295, so this is a regression. With no drop they cost none.

**Cause.** `KeptDrops` saves each drop's age, and counts it back from the next start. So the drop moves later by the length of the stop, and bars the values that were fetched in that span.

**Fix.** **Open, and not tried.** The instant of the stop could be saved too, but it needs a clock that never overstates the time between two processes. A drop that is dated too early lets its old value back. The wall clock can step, and Java promises no common origin for two processes' `nanoTime`.

**Test.** `KeptDropsTest.aLongStopCostsNoValueFromAfterAFlush` is expected to fail: all 50 keys are fetched. It passes with a stop of 1 s, or with the bar taken out.
