# Adding a partition stopped the feed for long

**Found by** an independent, model-run test of the reports and documents.

**Showed as** a feed that was down for 19 to 26 s when a table with 1,095 partitions got one more.

**Cause.** The proof asked about each partition in turn, and each time PostgreSQL listed every publication's tables.

**Fix.** One statement asks about them all.

**Cost.** None.

**Test.** `StallTest.provingAQueryTakesNoMoreRequestsForMorePartitions`.
