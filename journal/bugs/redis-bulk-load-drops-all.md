# A Redis bulk load of small writes dropped every unchanged entry

**Found by** an independent, model-run test of the connectors.

**Showed as** 1,000 of 1,000 unchanged keys fetched again, while 3 million others were loaded.

Its cause, fix and test are those of [redis-bulk-load-resets](redis-bulk-load-resets.md). Here the answer passed the limit on keys, and there the limit on bytes.

**Open.** With Redis, two relays and a server on three cores, the same load still drops every entry, and says why. The relays fall behind, a round ends only at a reply that is queued behind the whole backlog, and over a million keys do not fit.

**Tried and failed.** Charging a key 96 bytes more than its length, not 160, which is kept but was not enough. Asking for the count again in mid-backlog was not built: a round is complete only at the reply to a request that was sent after its count arrived, and that reply is again at the end of the backlog.

**Test.** `FeedGuardsTest.manySmallWritesThatTheFeedFallsBehindOnAreAllNamed`, expected to fail.
