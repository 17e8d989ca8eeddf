# A passing fault discarded a lasting slot

**Found by** a model-run reading of the PostgreSQL connector, and shown by its test.

**Showed as** all entries being dropped after an error while a relay resumed its slot, or after its stream was cut for 30 s in mid-round.

**Cause.** The slot was marked as lost before the attempt, and cleared only by success. That was needed, since changes were published before
the stream was known to have no gap. A silent stream was also taken for one that had fallen behind.

**Fix.** The reader checks for a gap before it publishes, so only a gap or a fault in the slot itself gives it up. A stream counts as behind
only if its sender still lives.

**Cost.** None.

**Test.** `RestartTest.aFaultAtAnyStepOfGoingOnLosesNothing` and `aSlotThatWasMovedPastTheLastCommitIsNotReadOn`, and
`FaultTest.aLastingSlotOutlastsALongCutOfItsStream`.
