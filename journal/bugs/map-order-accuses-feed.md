# The order of a map's members got an honest feed distrusted

**Found by** an independent, model-run test of the Java API.

**Showed as** a feed no longer believed after 13 s, and 863 loads a second, in three pooled apps that cached `Map.of(...)` through Jackson and wrote nothing.

**Cause.** Each JVM has its own order for such a map. A spot check compared a local fetch with an entry that a peer had encoded, and its second fetch, also local, agreed with the first.

**Fix.** Two values with the same bytes in another order make no suspect. The entry is still replaced. Comparing decoded values would run the app's code under the engine's lock, and trust its `equals`. A codec whose bytes differ between processes in more than their order is still accused.

**Cost.** An omitted change that only reorders a value, such as 12 to 21, is not counted against the feed.

**Test.** `SpotCheckTest.serversThatEncodeAMapInDifferentOrdersDoNotAccuseItsFeed`.
