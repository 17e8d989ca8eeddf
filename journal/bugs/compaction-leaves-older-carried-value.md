# Compaction left a server with an older carried value

**Found by** an independent, model-run test of the Kafka feeds. 94 of 94 reads were stale.

**Cause.** A key's last record was taken to stand for all, though it may have the older version.

**Fix.** With carried values, a gap that compaction may have left resets the feed.

**Cost.** Such a feed that falls further behind than `min.compaction.lag.ms` may lose its entries.

**Test.** `TopicReadingTest.aGapThatCompactionMayHaveLeftResetsAFeedThatCarriesValues`.
