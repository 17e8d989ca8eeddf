# A slightly smaller cache emptied the disk

**Found by** an independent, model-run test of the disk. With `cache` cut from 24MB to 18MB, 344,064 values became none.

**Cause.** Recovery queued a removal for each logged value that no longer fitted the index, though the log ended most of them later. Nothing drains the queue then, so it overflowed, which discards everything.

**Fix.** Recovery keeps the displaced values in a table on the heap, and applies the rest of the log to that too. It logs removals for those that are left, in batches, before any caller has the disk. The same run now keeps 258,048 values, which is all that fit. [The log's entry](../disk-log.md#a-smaller-index) has the options.

**Cost.** Such a start takes about 2 s more for each million values that it displaces. If they need more than two fifths of the heap, the disk is still emptied, now with a warning.

**Test.** `DiskTest.aSmallerIndexKeepsTheNewestValuesAndTheRestNeverComeBack`.
