# The search for bad rows timed out a slow query

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 1,225 of 1,470 good keys failing, where a page took 165 ms and had one bad row. It was never released.

**Cause.** [The search](bad-rows-time-out-good-keys.md) worked out each value several times and kept none, and the good keys were then
fetched again.

**Fix.** The search is deleted. Halving keeps the values of each good half.

**Cost.** Halving repeats some work too, which is part of that open bug.

**Test.** None that passes, since the search is gone. `MigrationTest.afterABadRowEachKeyIsWorkedOutOnceMore` is expected to fail.
