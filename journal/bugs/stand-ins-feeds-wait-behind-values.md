# Stand-ins' feeds waited behind values

**Found by** a model-written review of the code. It was not shown on real processes.

**Cause.** With the relays lost, a feed's polls and answers shared the peers' ordinary links. Values can fill those for longer than a lease lasts. Entries then stop hitting, and their misses fill the links further.

**Fix.** The link that carries drops, and no values, is lent to the feeds too, and they prefer it. The end that dialled it waits for a first frame before it lends it. Otherwise a feed's greeting could pass the record that says what kind of link it is.

**Cost.** Two greetings for each such link. A drop can now wait behind a feed's answer. Links to servers of 0.9.0 are as they were.

**Open.** The frames still pass through the peers' loop at each end. A stand-in that is silent for 350 ms is replaced, so that matters only if a reader's own loop stalls for most of a second. A link on the feeds' own loop would need another port, or [a socket that moves](../one-loop-for-life.md).

**Test.** `SharedLinkTest.aFeedsFramesArriveWhileValuesBlockBothOtherLinks` and `PeerLanesTest`.
