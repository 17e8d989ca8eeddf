# Remembered drops filled the heap

**Found by** an independent, model-run test of the cluster.

**How it showed.** With 40 backends under `max_staleness`, a server ran out of heap after 5.3 million drops.

**Cause.** Each backend kept two maps of boxed entries and an overflow table, with a limit for each backend and none for the process.

**Fix.** Drops and changed groups are kept in primitive tables that start tiny, and together take at most an eighth of the heap, up to 128 MB. A full table forgets its older half, and then treats every older entry as dropped.

**Test.** `HeapOfManyBackendsTest` and `LatestTimesTest`. The first case now survives 5.6 million drops.

**Cost.** Needless fetches once the tables are full.
