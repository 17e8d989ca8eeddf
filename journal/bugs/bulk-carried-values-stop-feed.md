# After an import, a relay asked for the same huge reply for ever

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. A minute later it was at change 0 of 10,000, and had pulled 1,444 MB.

**Cause.** A poll is given up after 2 s, and the next asked for the same 87 MB of values.

**Fix.** Only the first poll from a position asks for values, and none does after a `more`. Keys alone can be too slow too, so after three such replies the feed resets to its log's head. See `UnfinishedPolls`.

**Rejected.** Never giving up a poll that is getting bytes. A trickle would then hold the feed.

**Test.** `SlowFeedLinkTest`.

**Cost.** The keys of a backlog are fetched again, not carried.
