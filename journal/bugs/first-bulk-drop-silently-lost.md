# A server that was away for a peer's first bulk of drops neither heard them nor gave up its entries

**Found by** an independent, model-run test of the fix of [drop-misses-other-servers](drop-misses-other-servers.md). It was never released.

**Showed as** 60 of 60 old values on the returning server, after changes that the feed omitted.

**Cause.** Its place in the log was first noted when it returned, and so was already past what the log had lost.

**Fix.** A backend's first drop notes the place of every server that has been met, present or not.

**Cost.** None.

**Test.** `DropNewsTest.aServerThatLeftBeforeTheFirstOfTooManyDropsGivesUpItsEntries`.
