# One omitted write gave two verdicts in a row

**Found by** an independent, model-run test of verdicts and restarts.

**Showed as** 59 s of disbelief in place of 30, when several servers had seen the same omission, and nobody read its key during the verdict.

**Cause.** A suspect outlived the verdict by one tick, and was picked for its second fetch in that tick.

**Fix.** Suspects are forgotten as the verdict ends.

**Cost.** None. They were forgotten a tick later anyway.

**Test.** `MissedVerdictTest.aDifferenceThatWasSeenDuringAVerdictStartsNoOtherAsThatEnds`.
