# A page that was open at a suspend hit old values

**Found by** a model-run record of an embedded app's lookups under faults.

**Showed.** 310 of 407 lookups that open pages made after waking gave a value that had been replaced 3.5 s before.

**Cause.** A round read the time of the last waking once, as it began. A page ends its round after 1 ms of the monotonic clock, which does not count a suspend.

**Fix.** Each lookup reads that time itself, so no caller has to remember to end its round.

**Cost.** Two more readings of a clock for each lookup, in a sidecar too: 55 to 56 ns on a busy machine.

**Left.** A reply that was complete before a suspend, and is taken after it, is not yet refused as late.

**Test.** `SuspendTest.aRoundThatWasOpenAtTheSuspendHitsNoEntryFromBefore`.
