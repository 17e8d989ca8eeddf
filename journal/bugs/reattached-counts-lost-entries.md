# The manual said that `reattached` counts only unchanged entries

**Found by** an independent, model-run test of the operator's tools.

**Showed as** a full count after a restart through which the feed had reset, though every entry was fetched again.

**Cause.** The count is taken at the stop. A feed's changes are checked against an entry only when that entry is next used, so no later count exists.

**Fix.** The manual now says what is counted. Counting the survivors would take a pass over the whole cache at each start.

**Cost.** None. The code is unchanged, so there is no new test.
