# A long import's last rows stayed stale for good

**Found by** an independent, model-run check of 0.6.0.

**Showed as** 5 of 5 rows stale 50 s after the commit of an import that had announced 150,000.

**Cause.** The schedules for the repeats after one and ten minutes hold about 110,000 keys, and left out the rest in silence.

**Fix.** Each schedule treats the keys that it has no room for as one, and resets the log when their repeats fall due: at the first of them, at
the last, and once an interval in between.

**Not chosen.** A reset for each such key, or each few seconds of them, would have emptied the cache all the time at 180 new keys a second.

**Cost.** An app that announces more than 110,000 different keys in ten minutes with `write` or `append` loses that backend's entries every ten
minutes. `appendCommitted` has no such cost, and the reset's reason says so.

**Test.** `RepeatsTest.everyKeyStandsInForLateRepeatsThatHadNoRoomWhenTheyFallDue` and `aSteadyExcessResetsOnceForEachIntervalOfTheScheduleThatIsFull`.
