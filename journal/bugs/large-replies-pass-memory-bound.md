# Clients that asked for large replies took the process past its bound

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** A peak of 1,648 to 1,665 MB beyond the cache, where 1,536 is promised, with 40 clients asking for up to 54 MB each. 0.5.0 reached 1,815.

**Cause.** A reply was charged only once it was whole. A client that was closed for its memory kept its waiting replies until a later task, and Netty's pool rounded large buffers up and kept them.

**Fix.** A reply is charged before each buffer is taken, and takes no more values once its client is to be closed. Closing frees the replies at once. Buffers of 256 KB and more do not come from the pool. With four loops the peak was then still 1,626 MB, since a busy loop closes its client late. So while clients are a sixth past their limit, one whose replies grow past 8 MB is closed too, and a loop keeps 12 MB of spare buffers, not 24. The peaks were then 1,457 MB with two loops (before this last step) and 1,474 with four.

**Tried and failed.** At first a client was closed under the lock of all clients, and an arriving value was charged under its reply's. A rerun of the case then left the server unresponsive, and by reading those two could deadlock. Both now act with the lock released. `EvictionRaceTest` holds both threads at the lock, and hangs on the earlier code.

**Cost.** Those buffers are mapped afresh for each reply that outgrows its loop's own 2 MB. That was not timed. At the limit, a second large client can be closed where closing one would have been enough.

**Test.** `LimitsTest.repliesAreChargedAsTheyAreBuiltAndFreedAsTheirClientIsClosed` and `aLargeReplyDoesNotPileOnOneThatABusyLoopHasYetToFree`.
