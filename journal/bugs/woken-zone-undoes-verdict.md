# A returning zone handed old values to a server that had caught the feed

**Found by** an independent, model-run test of [the fix for woken peers](woken-peer-undoes-verdict.md).

**Showed as** 30 values that were 15 s old after a cut healed, and 6 after a pause.

**Cause.** The asker guessed from the kind of reply whether a value's evidence came of a fetch or of the feed. A gateway passes on its home's stored value in the kind that means "fetched".

**Fix.** The answering server says which it is, and a gateway passes that on. A server that does not believe a feed takes only evidence that came of a fetch. The lowest bit of the value's age carries this, so 0.7.0 reads the reply as before. For a peer of 0.7.0, the asker still guesses.

**Also considered.** Taking no value from any peer during a verdict would multiply the backend's load by the number of servers. Trusting only peers that have shown the verdict would do that as it begins, when every entry ends at once.

**Wrong guess.** The exception for a lookup just after a drop makes the same guess. A test showed no harm, since the stored value's evidence ends at the drop anyway.

**Cost.** A few more fetches in a verdict's first 2 s and its last second.

**Test.** `CaughtFeedTest.aZoneThatHasYetToHearGivesNoOldValue`. Three earlier tests in virtual time did not show the bug. The test network's `lostFrames` loses no frame between cells, which may be why.
