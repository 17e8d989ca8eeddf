# Clearing a backend stalled the others, and every later start

**Found by** an independent, model-run test of the disk. After 7,000 drops of `{}*`, a disk of 863,301 values was not ready in 20 s, and was left unused. A review found the stall.

**Cause.** Each clearing walked the whole index, under the lock that every backend's misses take, and again in each recovery. With 25 million values, a walk took 180 to 230 ms.

**Fix.** Clearings are numbered, and each page of the index catches up when it must. A clearing now takes under 15 µs at that size, or up to 1 ms the first time. The other walk, after a region's summary could not be read, now holds the lock for one page at a time. [The log's entry](../disk-log.md#clearing-a-shelf) has the options.

**Cost.** Replaying 25 million values took 20.0, 21.9 and 24.7 s, against 17.3, 19.9 and 22.9 s, alternately on a busy machine.

**Test.** `ClearingTest`, and `IndexTest` for the agreement with a plain map.
