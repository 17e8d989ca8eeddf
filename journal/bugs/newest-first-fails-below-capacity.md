# A source at 85% of its capacity failed pages

**Found by** an independent, model-run test of the fixes to the core and the Java API.

**Showed as** 62 of 1,632 pages failing at a 100 ms loader, with no excess and no fault. 0.5.0 failed none.

**Cause.** The fix for [loader-queue-fails-all](loader-queue-fails-all.md) moved short waits from the source's queue to the fetcher's, which always took the newest. In each ordinary busy spell, the first keys to wait were passed over until it ended.

**Fix.** The queue is served oldest first while its oldest can still end within four fifths of the deadline, and no budget or refill limit is in force. Otherwise it is served newest first.

**Cost.** As an overload begins, waits grow to that limit before the newest are preferred. In a simulated lasting overload, 4,201 lookups were quick where 4,308 had been.

**Test.** `SourceConcurrencyTest.belowCapacityABusySpellFailsNothing`, `pastCapacityThoseThatAreServedAreQuick` and `aKeyThatIsAskedForAgainKeepsItsTurn`.
