# Who should do the work that no page waits for?

## The problem

One event loop holds all of a server's links to its peers. In 0.9.0 that loop also stored peers' values and packed them for the disk, under the pool's one lock.
In `worst-friday` it took 0.5 to 0.7 of a core while five cores idled. And in a sale on one machine, packing went on although no core was free.

These are parts of a server's time on forty real machines, in the sale and the zone's loss, from async-profiler on two of them:

| work | before | where it ran |
| --- | --- | --- |
| Storing peers' values | 6.3% | On the loop, under the lock |
| Reading the store for peers | 5.2% | The same |
| Handing reads to the disk's thread | 3.9% | On the loop, mostly under the lock |
| Packing fetched values for the disk | 1.3% | On the loop |
| The disk's two threads for reads | 22.9% | |
| Spinning for a lock | 1.2% | Over half of it was answers to peers' fetches and disk reads, waiting for the pool |

## How the figures below were taken

Unless a section says otherwise, six sidecars in three zones shared four cores of a busy EPYC virtual machine with their load and backends. They had `peak.yaml`'s backends with JSON values, a fifth of its keys and 64 MB each, at 200 pages a second each.
Servers of **one fleet** ran different builds, and we read each thread's time from `/proc` for 20 s, without the compiler. Twins agreed to 1 to 3%, while the same build moved by a fifth from one run to the next.
A server's figure leaves out what its build saves or costs its peers and backends.

## Storing outside the lock

The lock had made two steps one: checking a peer's value against the log of drops, and storing it. Apart, a drop can come between them. The store's own table of drops does not cover that, since it goes by when a drop was *made*, and a drop may be heard long after.

| option | verdict |
| --- | --- |
| Date every drop by when it was heard | A value that arrived just after would be served until 2 s after the hearing, and not after the drop. Not built. |
| Check and store again under the lock, if any drop came between | Exact, but a helper would have to take the pool's lock. Not built. |
| One count of drops for each backend, and store nothing if it has moved | At 1,000 drops a second, a value that waits 5 ms would nearly always be lost. Not built. |
| **That count, with the hashes of the last 64 drops** | A value is refused only if one of those drops names its key. `AppliedDrops` has the proof. |

A value that waits to be packed for the disk needed its own rule, since a newer fetch or a change must cancel it. It waits in a table that every removal from the disk also clears.

`FreshnessInterleavingTest` races the store against a drop on real threads, and `ChoresTest` holds the helper up while drops and changes arrive. Each fails with its rule taken out.
The two cases of `ChoresTest` that drop a group pass either way, since a change to a group is applied as entries are read.

An answer to a peer's fetch now has a frame of its own, so the disk's thread and fetch threads take the pool's lock for no answer.

**Reading the store for peers stays under the lock.** Moving it would take the lock twice for each frame. That could pay only with peers on several loops, which [we decided against](loops.md).

## A helper, only when it helps

I expected batches to be cheaper in all, since the store's code would be loaded once for many values. They were not.

| who stores peers' values | the loop, ms a second | the whole server |
| --- | --- | --- |
| The loop, at once | 223, 215 | 237, 230 |
| A helper, every 5 ms | 210 | 240 |
| A helper, every 30 ms | 213 | 237 |
| The loop, every 30 ms | 219, 224 | 233, 237 |

So a helper moves a twentieth of the loop's work, and saves nothing. It is used only while the loop runs for over 40% of the time and other cores are free. No page waits for it.
On the forty machines it then did 7.4% of a server's work, which includes the disk's packing.

## Packing that yields

0.9.0 stopped packing only once its loop was 6 ms late, which is when pages are already being refused. The kernel says much sooner how long the loop has waited for a core, and the [core hold](core-hold.md) was already reading that.

My first threshold was a wait of a fifth of all time. But loops on cores that were only two thirds busy waited 15%, and a loop that runs for 85% can never wait a fifth. So the wait is now measured against the time in which the loop does not run.

This fleet had `worst-friday`'s backends with a tenth of its keys, 32 MB each and no disk. The shortage was switched on by hand, so these rows time its effect and not its detection.

| | ms a second, 15 to 35 s into the shortage | in another run, with the shortage from the twelfth second |
| --- | --- | --- |
| Packing goes on | 415, 406 | 422, 418 |
| Nothing more is packed | 369, 371 | 328, 322 |
| **That, and a packed entry turns plain at one hit in four, a peer's too** | 349, 354 | 328, 329 |

That is 0.86 of the time at first, and 0.78 once little is packed. The price is a cache that holds fewer entries while the shortage lasts. We did not measure those misses by themselves.
With free cores, letting one peer's hit in 32 leave its entry plain gained nothing (444 and 456 against 442 and 452), so it is not done then.

Training had a flaw too. It waited for timers that were under 2 ms late, on a loop whose ticks take up to 3 ms. Each of twenty dictionaries could then wait its full 20 s. Cores that are known to be free now count as well.

## A disk hid the shortage of memory

On the forty machines, one server had had 120,570 hits on its disk by the middle of the run, and 226 fetches of evicted keys. It had packed only 17 MB. Only fetches counted toward a shortage, so its memory stayed plain, and the disk took over a quarter of its time.

These simulate `worst-friday`'s traffic with no faults, on 12 servers with 0.3 of its keys, once each. Counts are thousands, for 22.8 million lookups.

| | disk hits | misses | asks of peers | peer bytes a lookup | packings | unpackings |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 763 | 5.93% | 7,150 | 593 | 905 | 743 |
| A value from the disk is stored and sent as it is | 603 | 5.92% | 7,170 | 515 | 869 | 1,078 |
| That, and a fetched value is packed once, for memory, peers and disk | 362 | 5.51% | 6,842 | 410 | 1,397 | 3,092 |
| **A disk hit counts toward a shortage** | 196 | 4.62% | 6,193 | 500 | 2,878 | 5,219 |

The last row weighed a disk hit as a quarter of its backend's fetch. What ships weighs it as 1 ms, which is about the same here.

From those counts I expected a large saving of processor time. **On real processes there was none.** In a fleet that filled its cores, with the yielding switched off, the disk's thread fell from 102 ms a second to 62, and the whole server rose from 438 to 447.
Twenty dictionaries are cold in the processor's cache, so packing probably costs two or three times what a benchmark says. We keep the rule for its fewer fetches and hand-offs.

The second and third rows were this:

```diff
--- a/core/src/main/java/io/tailblame/internal/pack/Packer.java
   public Value fetched(Key key, Value plain) {
+    if (plain.sizeBytes() < LearningCompressor.SHORT_BYTES && !needsSpace()) {
+      return forDisk(key, plain); // The third row only.
+    }
   public @Nullable Value fromDisk(Key key, Value value) {
-    return value.sizeBytes() < LearningCompressor.SHORT_BYTES / 2 ? plain(key, value) : value;
+    return value;
--- a/core/src/main/java/io/tailblame/internal/freshness/Admission.java
-    if (value.encoding() != Value.PLAIN || !partition.isFull() || ++copies % COPIES_AN_OFFER == 0) {
+    boolean isLong = value.encoding() != Value.PLAIN && value.sizeBytes() > 2500;
+    if (isLong || !partition.isFull() || ++copies % COPIES_AN_OFFER == 0) {
```

**A short value is still packed twice** when it goes to both tiers: with the dictionary for memory, and by itself for the disk. Keeping the dictionary on the disk would save the second, which is 1.6% of a server's time.
It would be a new format on disk, which 0.9.0 could not read after a rollback. It was not built.

## Disk reads in rounds

One thread started each read and another took its result, so a hit woke two threads before its answer. One thread now does both, in rounds, and a read that comes during a round wakes nobody.

| with 24 MB of memory and a disk, ms a second | the threads that read | the whole server |
| --- | --- | --- |
| Two threads | 90, 84, 85 | 404, 404, 412 |
| **One, in rounds** | 78, 75, 77 | 394, 390, 401 |

A read may now wait up to 1 ms for the round before it. We did not time that wait by itself.
