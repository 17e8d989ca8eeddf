# A server that woke from a pause served a dropped key

**Found by** an independent, model-run check of clients' records, in one answer of two million. The value came 6.5 s after its confirmed drop, and 0.2 s after `SIGCONT`.

**Cause.** Under `feed: immutable` or a longer bound, an entry's evidence outlasts a pause. The threads that answer lookups can wake before the thread that reads peers' drops. The backend's own bound still holds, but a drop's 2 s do not.

**Fix.** If the pool has not ticked for a second, and for 2 s after it next does, drops count as unread. A longer bound then shrinks to the usual one, and the immutable feed is not asked. So such entries lapse in a pause as any others do.
The 2 s are what a drop is allowed after a cut heals. A server that is still out of reach by then is [cut off](../drop-log.md#what-no-design-can-mend).

We first left this open, fearing a test on every hit. But a backend with the usual bound pays one comparison. An ordinary feed is still asked at once, since holding it back would cost every backend its hits after each stall. If the pause closed the server's links, that feed can answer first, as during a cut.

**Cost.** After a stall of a second, such a backend misses for 2 s on that server. With a longer bound those misses are fetches. The entries stay, and hit again afterwards.

**Test.** `LeasesTest.aServerThatWakesFromAPauseServesNoValueThatWasDroppedMeanwhile` and `ImmutableTest.aServerThatWakesFromAPauseWaitsForDropsAndThenKeepsItsOtherValues`. The reproduction on real servers then gave the new value in three rounds of three.
