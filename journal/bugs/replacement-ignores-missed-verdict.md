# A new server keeps and spreads values from a peer that missed a verdict

**Found by** an independent, model-run test of drops and spot checks.

**Showed as** 200 of 200 old values on both remaining servers, 8 s after they met. One server was cut off for a whole verdict, and was replaced before the cut healed. It handed its entries over.

**Cause**, by reading. `FeedJudge.hear` ignores a verdict that ended before this server began to read the feed. That overlooks values taken from peers.

**Open.** No fix has been tried. Ignore such a verdict only if no value has come from a peer, as drops do with `tookPeersValue`.

**Test.** None yet.
