# Repeats of one huge poll kept each other from finishing

Found by an independent, model-run test of clusters. A server that read the feed directly made 81 requests for one reply of 164 MB in 40 s.

**Cause.** An unanswered poll is repeated after 0.4 s, so four copies competed.

**Fix.** A repeat asks for keys alone, [as a relay's does](bulk-carried-values-stop-feed.md).

**Test.** `SlowFeedLinkTest`.

**Cost.** A feed that takes over 0.4 s to answer carries fewer values.
