# A simulation took hits for a peer that was never asked again

**Found by** a developer, who ran `CellSimulationTest` with more seeds. It failed on one seed in 50 to 100. The fault was the test's.

**Cause.** Once the faults had ended, each server read 43 old keys of three backends, and then had to have asked every peer. In three cells, only five of those keys led from `b1` to `c1`.
With seed 33 of `threeCellsKeepThePromisesWhenChangesNameSlices`, `b1` had a bound of 7 s for the backend with no feed, and all fifteen of those reads were hits, within their bounds. Given new keys, it asked `c1`.

**Fix.** Each server now also reads 120 keys that no server has. Each must be right and take under 5 ms, and those reads alone must reach every peer. The faults, their timing and the seeds are unchanged.

**Not explained.** The same check once saw the read of a new key fail, 10 s after the faults had ended. That was with seed 12, on a build with an unfinished change to the roll call. It did not recur in 100 seeds of the test above.
