# The advised publication left out later partitions

**Found by** a model-run reading of the PostgreSQL connector, and shown by its test.

**Showed as** a feed that stopped at each new partition, after its log's `CREATE PUBLICATION` had been run.

**Cause.** The advice named the leaves.

**Fix.** It names the partitioned table if that has a primary key. Without one, a later partition would be published with no replica
identity, and the app's updates of it would fail.

**Cost.** None.

**Test.** `CatalogTest.theAdviceCoversPartitionsThatAreAddedLater`.
