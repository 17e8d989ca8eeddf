# The search for bad rows timed out a slow query

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 1,225 of 1,470 good keys failing, where a page took 165 ms and had one bad row. It was never released.

**Cause.** [The search](bad-rows-time-out-good-keys.md) worked out each value several times and kept none, and the good keys were then
fetched again.

**Fix.** That search is deleted. Its successor keeps each value that it works out.

**Test.** `MigrationTest.afterABadRowEachKeyIsWorkedOutOnceMore`.
