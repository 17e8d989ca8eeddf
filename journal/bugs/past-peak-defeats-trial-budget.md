# A past peak makes a trial budget too large

**Found by** an independent, model-run test of the fixes to the fetch budgets. It was never released.

**Showed as** every page failing for 25 s, in one run of three, after a hung backend came back with a twentieth of its former capacity. The excess was 73%.
With an eighth of its workers left, 100% failed, and 99% on the build before that fix.

**Cause.** The [fix for hung keys](hung-keys-throttle-quiet-backend.md) sizes a trial by the most that the backend has served, so its queue can outlast every
fetch. The older failure was not traced.

**Open.** No fix has been tried.

**Test.** None yet.
