# A Redis bulk load of small writes dropped every unchanged entry

**Found by** an independent, model-run test of the connectors.

**Showed as** 1,000 of 1,000 unchanged keys fetched again, while 3 million others were loaded.

**Cause.** First, that of [redis-bulk-load-resets](redis-bulk-load-resets.md). After that fix it still showed on busy cores. The relays fell behind, a round ends only at a reply that is queued behind the whole backlog, and the objects of over a million keys did not fit.

**Fix.** A round's keys are packed 8,192 at a time, and stay packed in the log, in the relay and on the server. A key is charged 16 bytes more than its packed size, so about five million short ones fit. That is more than Redis buffers for a subscriber by default, which is 32 MB.

**Tried and failed.** Charging a key's objects 96 bytes, not 160, was not enough. Cutting the backlog into rounds would not help a relay that was paused, and positions inside a round mean nothing to another relay.

**Cost.** In a round of over 8,192 keys, one may be named more than once, [which takes room](redis-hot-keys-backlog-drops-all.md). Past its buffer's limit Redis closes the connection, and then entries are dropped unless another relay kept up.

**Test.** `FeedGuardsTest.manySmallWritesThatTheFeedFallsBehindOnAreAllNamed`, `PackedKeysTest` and `ChangeLogTest.packedKeysEndAnAnswerAndTakeOnlyTheirBytes`.
