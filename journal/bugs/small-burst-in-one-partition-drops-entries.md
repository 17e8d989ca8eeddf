# A small burst in one partition dropped every entry

**Found by** an independent, model-run test of the Kafka feeds. 30,000 keys in one of 256 partitions reset the feed.

**Cause.** The partitions split 64 MB evenly.

**Fix.** Each may keep 64 MB, within the bound that all of a process's logs share.

**Cost.** One feed can fill that shared quarter of the heap.

**Test.** `TopicReadingTest.aBurstInOneOfManyPartitionsResetsNothing`.
