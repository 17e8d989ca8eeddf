# A server that woke from a pause served a dropped key

**Found by** an independent, model-run check of clients' records, in one answer of two million. The value came 6.5 s after its confirmed drop, and 0.2 s after `SIGCONT`.

**Cause.** Under `feed: immutable` or a longer bound, an entry's evidence outlasts a pause. The threads that answer lookups can wake before the thread that reads peers' drops. The backend's own bound still holds, but a drop's 2 s do not.

**Open.** Each hit would have to check that the server has read its peers' links within the last 2 s. That is one more test on the path of every hit, and it is not built. A pause in which the links close would still be [a cut](../drop-log.md#what-no-design-can-mend), which no check can tell from the peers' crash.

**Test.** `LeasesTest.aServerThatWakesFromAPauseServesNoValueThatWasDroppedMeanwhile` is expected to fail.
