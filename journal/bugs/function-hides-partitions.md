# Behind an SQL function, a fetch locked every partition

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 20 of 20 lookups failing while another key's partition was locked.

**Cause.** A query was tried for pruning only if it named a partitioned table. A function's tables show only once it is planned.

**Fix.** Every query is [planned for one wanted key](locked-old-partition-fails-all-keys.md).

**Cost.** One more round trip on each connection every 10 s.

**Test.** `PlanTest.onlyTheKeysPartitionsAreLocked`.
