# One group change in each of many backends filled the heap

**Found by** an independent, model-run test of the cluster.

**How it showed.** Every server of a cell ran out of heap at the 122nd to 128th backend.

**Cause.** A backend's first group change made a table of just over 4 MB, which took a whole 8 MB region of the heap for good.

**Fix.** That of [remembered drops](drops-exhaust-heap.md). One table for all backends would have let a busy backend end the others' hits.

**Test.** `HeapOfManyBackendsTest`.

**Cost.** Needless fetches once the tables are full.
