# Values with a time to live pass the guard against a caught feed

**Found by** an independent, model-run test of drops and spot checks.

**Showed as** 456 and 114 values that had been replaced 16 s before, in the half second after a paused peer woke. They were Redis keys with a time to live, under `feed: immutable`.

**Cause**, by reading. [The guard](woken-peer-undoes-verdict.md) goes by whether a value comes with the feed's position. These have none, though the feed gave their evidence.

**Open.** No fix has been tried. While a feed is caught, take stored values only from peers that have shown that they heard the verdict. That should also cure [the case of zones](woken-zone-undoes-verdict.md).

**Test.** None yet.
