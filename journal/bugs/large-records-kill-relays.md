# A burst of large records killed a relay, again at each restart

**Found by** an independent, model-run test of the Kafka feeds. 300 records of 5 MB exhausted the heap three times in a row.

**Cause.** The client bounds a poll's packed bytes, and we copied 4 MB of each of 100 records.

**Fix.** The deserializer ends a poll at 8 MB, and the client begins the next poll with that record.

**Cost.** Kafka's client logs an error for each poll that is cut short. The bound is for each feed, not for the process.

**Test.** `TopicReadingTest.aBurstOfLargeRecordsThatPackWellComesWholeInSmallPolls`.
