# Values with a time to live passed the guard against a caught feed

**Found by** an independent, model-run test of drops and spot checks.

**Showed as** 456 and 114 values that had been replaced 16 s before, in the half second after a paused peer woke. They were Redis keys with a time to live, under `feed: immutable`.

**Cause.** [The guard](woken-peer-undoes-verdict.md) went by whether a value came with the feed's position. These have none, though the feed gave their evidence.

**Fix and cost.** The same as for [zones](woken-zone-undoes-verdict.md): each reply says whether its evidence may rest on the feed.

**Test.** `CaughtFeedTest.aPeerThatHasYetToHearGivesNoOldValueWithATimeToLive`.
